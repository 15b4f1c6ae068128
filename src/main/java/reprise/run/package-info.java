/** What a replay leaves behind: its findings, timings and verdict. */
@NullMarked
package reprise.run;

import org.jspecify.annotations.NullMarked;
