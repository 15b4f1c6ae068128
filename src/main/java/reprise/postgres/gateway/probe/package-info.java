/** The queries that a gateway adds to a client's own, to read snapshots, clocks and sequences. */
@NullMarked
package reprise.postgres.gateway.probe;

import org.jspecify.annotations.NullMarked;
