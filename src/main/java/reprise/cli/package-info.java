/** The commands. */
@NullMarked
package reprise.cli;

import org.jspecify.annotations.NullMarked;
