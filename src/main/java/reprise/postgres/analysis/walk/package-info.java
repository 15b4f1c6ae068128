/** Walks a statement's parse tree, and the code that it reaches, to find its effects. */
@NullMarked
package reprise.postgres.analysis.walk;

import org.jspecify.annotations.NullMarked;
