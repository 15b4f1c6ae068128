/** What a capture keeps about production besides its rows: roles, settings and its two ends. */
@NullMarked
package reprise.postgres.state.describe;

import org.jspecify.annotations.NullMarked;
