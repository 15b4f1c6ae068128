/** Tables as objects of the order, and what row changes tell of their rows. */
@NullMarked
package reprise.postgres.analysis.tables;

import org.jspecify.annotations.NullMarked;
