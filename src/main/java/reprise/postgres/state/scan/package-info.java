/** Reads and digests tables without running users' code with Reprise's rights. */
@NullMarked
package reprise.postgres.state.scan;

import org.jspecify.annotations.NullMarked;
