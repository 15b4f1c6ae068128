/** Record: stands between clients and production, and writes each gateway's raw stream. */
@NullMarked
package reprise.postgres.gateway;

import org.jspecify.annotations.NullMarked;
