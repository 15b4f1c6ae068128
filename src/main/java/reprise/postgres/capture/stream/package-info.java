/** Reads the blocks of the gateways' raw streams from the vault. */
@NullMarked
package reprise.postgres.capture.stream;

import org.jspecify.annotations.NullMarked;
