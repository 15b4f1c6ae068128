/** Turns a run's findings and timings into reports, and compares two runs. */
@NullMarked
package reprise.report;

import org.jspecify.annotations.NullMarked;
