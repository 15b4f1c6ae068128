/** Judges a candidate server against a baseline, from replays on both in turn. */
@NullMarked
package reprise.trial;

import org.jspecify.annotations.NullMarked;
