/** Indexes the settled steps for cuts, and for the authors of row changes. */
@NullMarked
package reprise.postgres.order.cuts;

import org.jspecify.annotations.NullMarked;
