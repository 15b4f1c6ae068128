/** What production wrote, as the server itself reports it. */
@NullMarked
package reprise.postgres.changes;

import org.jspecify.annotations.NullMarked;
