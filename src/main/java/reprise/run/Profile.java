package reprise.run;

import java.util.List;
import java.util.Map;
import reprise.model.Codec;

/**
 * What the test server could tell of a run, apart from its results.
 *
 * @param statements by their {@link StatementName}s
 * @param whole in totals
 */
public record Profile(Map<String, OfStatement> statements, Usage whole) {
  public static final Profile NONE = new Profile(Map.of(), Usage.NONE);

  static final Codec<Profile> CODEC = Codec.json(Profile.class);

  /** Its {@code usage} is for each request. */
  public record OfStatement(List<Example> examples, Usage usage) {}

  /** A request, its latency in the run, and the plan that it got after the run. */
  public record Example(long request, long micros, QueryPlan plan) {}

  /**
   * The server's own figures. It lacks those that the server does not offer.
   *
   * @param waits how often a session was seen in each wait event, looking once a second
   */
  public record Usage(Map<String, Double> counters, Map<String, Long> waits) {
    public static final Usage NONE = new Usage(Map.of(), Map.of());

    public static final String MICROS = "server_micros";
    public static final String BUFFERS = "buffers";
    public static final String BUFFERS_READ = "buffers_read";
    public static final String TEMP_BYTES = "temp_bytes";
    public static final String WAL_BYTES = "wal_bytes";
    public static final List<String> COUNTERS =
        List.of(MICROS, BUFFERS, BUFFERS_READ, TEMP_BYTES, WAL_BYTES);
  }

  public OfStatement of(StatementName name) {
    return statements.getOrDefault(name.toString(), new OfStatement(List.of(), Usage.NONE));
  }
}
