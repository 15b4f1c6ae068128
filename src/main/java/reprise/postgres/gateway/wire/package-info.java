/** Follows the wire protocol between one client and its server. */
@NullMarked
package reprise.postgres.gateway.wire;

import org.jspecify.annotations.NullMarked;
