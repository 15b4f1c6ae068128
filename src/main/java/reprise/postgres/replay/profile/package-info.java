/** Gathers a run's query plans, waits and server counters. */
@NullMarked
package reprise.postgres.replay.profile;

import org.jspecify.annotations.NullMarked;
