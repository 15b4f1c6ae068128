/** The block: the unit in which a capture's requests are written, stored and read. */
@NullMarked
package reprise.capture.block;

import org.jspecify.annotations.NullMarked;
