package reprise.postgres.raw;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Takes the forward jumps of the server's clock out of a capture's times. */
public final class ClockJumps {
  /** A jump's key in the capture's folder says all about it. */
  public static final String KEYS = "postgres/jump/";

  /** Between two readings by one gateway, the clock gained {@code size} on the gateway's own. */
  public record Jump(long from, long to, long size) {
    public String key() {
      return KEYS + from + "-" + to + "-" + size;
    }

    private static Jump parse(String key) {
      String[] parts = key.substring(KEYS.length()).split("-", -1);
      return new Jump(Long.parseLong(parts[0]), Long.parseLong(parts[1]), Long.parseLong(parts[2]));
    }
  }

  private final long origin;
  private final List<Jump> jumps = new ArrayList<>();

  /** Each gateway reports each jump, and the busiest tells best when it was. */
  public ClockJumps(long origin, List<String> keys) {
    this.origin = origin;
    for (Jump jump :
        keys.stream()
            .map(Jump::parse)
            .sorted(Comparator.comparingLong(it -> it.to - it.from))
            .toList()) {
      if (jumps.stream().noneMatch(it -> it.from < jump.to && jump.from < it.to)) {
        jumps.add(jump);
      }
    }
  }

  /** The microseconds that had really passed since the origin. */
  public long elapsedAt(long clock) {
    long elapsed = clock - origin;
    for (Jump jump : jumps) {
      elapsed -= clock > jump.from + (jump.to - jump.from) / 2 ? jump.size : 0;
    }
    return Math.max(0, elapsed);
  }
}
