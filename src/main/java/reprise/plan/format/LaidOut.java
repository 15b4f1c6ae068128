package reprise.plan.format;

import reprise.model.Codec;

/**
 * One chunk of the finished plan.
 *
 * @param edges all but those from a request into the snapshot node of its session's next one
 * @param pages how many each lane has
 * @param digest SHA-256 of its pages and its graph
 */
public record LaidOut(long edges, int joins, int snapshots, int[] pages, byte[] digest) {
  public static final Codec<LaidOut> CODEC = Codec.json(LaidOut.class);
}
