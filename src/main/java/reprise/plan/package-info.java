/** Builds the dependency graph of a capture and lays it out in lanes. */
@NullMarked
package reprise.plan;

import org.jspecify.annotations.NullMarked;
