/** Gets servers ready for a first capture and replay. */
@NullMarked
package reprise.postgres.setup;

import org.jspecify.annotations.NullMarked;
