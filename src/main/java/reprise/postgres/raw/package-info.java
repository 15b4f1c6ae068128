/** What gateways are told to record, and what they record, before it is put in order. */
@NullMarked
package reprise.postgres.raw;

import org.jspecify.annotations.NullMarked;
