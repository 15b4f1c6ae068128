/** Takes a restored or cloned database to a later position, by production's row changes. */
@NullMarked
package reprise.postgres.state.advance;

import org.jspecify.annotations.NullMarked;
