/** The gateway's proxy, which records each statement with the server's own snapshots. */
@NullMarked
package reprise.postgres.proxy;

import org.jspecify.annotations.NullMarked;
