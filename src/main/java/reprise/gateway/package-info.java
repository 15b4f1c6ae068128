/** What gateways of both back ends share: admitting clients, draining and numbering sessions. */
@NullMarked
package reprise.gateway;

import org.jspecify.annotations.NullMarked;
