package reprise.plan.format;

/**
 * One chunk of the finished plan.
 *
 * @param pages how many each lane has
 * @param digest SHA-256 of its pages and its graph
 */
public record LaidOut(long edges, int joins, int[] pages, byte[] digest) {}
