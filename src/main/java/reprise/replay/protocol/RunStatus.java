package reprise.replay.protocol;

/**
 * A running replay, as {@code status} shows it.
 *
 * @param secondsLeft at the recent rate, or in a stall at the run's average; -1 before the first
 *     request
 * @param waitingFor the oldest unfinished request, and what holds it up
 */
public record RunStatus(
    String run,
    String capture,
    boolean paused,
    long replayed,
    long requests,
    long mismatches,
    long requestsPerSecond,
    long secondsLeft,
    String waitingFor) {}
