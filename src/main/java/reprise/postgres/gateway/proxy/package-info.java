/** Accepts clients, and serves their sessions on the gateway's event loops. */
@NullMarked
package reprise.postgres.gateway.proxy;

import org.jspecify.annotations.NullMarked;
