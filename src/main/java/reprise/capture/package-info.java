/** The capture format, and how a capture starts, is written and is proven complete. */
@NullMarked
package reprise.capture;

import org.jspecify.annotations.NullMarked;
