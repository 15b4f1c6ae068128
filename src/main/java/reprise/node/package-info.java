/** Puts each role's parts together. */
@NullMarked
package reprise.node;

import org.jspecify.annotations.NullMarked;
