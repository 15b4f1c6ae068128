/**
 * Reads a finished plan through {@link Plans}: its pages, its edges, and the trace of a request.
 */
@NullMarked
package reprise.plan.read;

import org.jspecify.annotations.NullMarked;
