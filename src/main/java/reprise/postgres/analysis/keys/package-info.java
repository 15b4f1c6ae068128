/** Numbers the values of keys, and describes the rows that a statement selects by them. */
@NullMarked
package reprise.postgres.analysis.keys;

import org.jspecify.annotations.NullMarked;
