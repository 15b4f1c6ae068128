/** Copies a capture's base out of production, and restores it on a test server. */
@NullMarked
package reprise.postgres.state.base;

import org.jspecify.annotations.NullMarked;
