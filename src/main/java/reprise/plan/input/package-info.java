/** Reads a range of a capture's requests in ID order, from blocks that overlap. */
@NullMarked
package reprise.plan.input;

import org.jspecify.annotations.NullMarked;
