/** A capture's stamps as JSON Lines: import and export. */
@NullMarked
package reprise.capture.lines;

import org.jspecify.annotations.NullMarked;
