/** Requests, stamps and results. No I/O. */
@NullMarked
package reprise.model;

import org.jspecify.annotations.NullMarked;
