/** Learns from a capture's definitions what its two catalogs do not show. */
@NullMarked
package reprise.postgres.analysis.window;

import org.jspecify.annotations.NullMarked;
