package reprise.postgres.raw;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/** Takes the forward jumps of the server's clock out of a capture's times. */
public final class ClockJumps {
  /** A jump's key in the capture's folder says all about it. */
  public static final String KEYS = "postgres/jump/";

  public static final long NOTICEABLE_MICROS = 2_000_000;

  /** Between two readings by one gateway, the clock gained {@code size} on the gateway's own. */
  public record Jump(long from, long to, long size) {
    public String key() {
      return KEYS + from + "-" + to + "-" + size;
    }

    private long span() {
      return to - from;
    }

    private static Jump parse(String key) {
      String[] parts = key.substring(KEYS.length()).split("-", -1);
      return new Jump(Long.parseLong(parts[0]), Long.parseLong(parts[1]), Long.parseLong(parts[2]));
    }
  }

  private final long origin;
  private final List<Jump> jumps = new ArrayList<>();

  /**
   * Each gateway reports each jump, and the busiest tells best when it was. An idle one may report
   * several as one, of which only the rest is news.
   */
  public ClockJumps(long origin, List<String> keys) {
    this.origin = origin;
    for (Jump jump :
        keys.stream().map(Jump::parse).sorted(Comparator.comparingLong(Jump::span)).toList()) {
      addRest(jump);
    }
  }

  /** Puts what the known jumps do not explain into the longest stretch between them. */
  private void addRest(Jump jump) {
    long size = jump.size;
    long from = jump.from;
    var stretches = new ArrayList<Jump>();
    for (Jump known : jumps) {
      if (known.from < jump.to && jump.from < known.to) {
        size -= known.size;
        stretches.add(new Jump(from, known.from, 0));
        from = known.to;
      }
    }
    stretches.add(new Jump(from, jump.to, 0));
    Jump longest = Collections.max(stretches, Comparator.comparingLong(Jump::span));
    size = Math.min(size, longest.span());
    if (size > NOTICEABLE_MICROS) {
      jumps.add(new Jump(longest.from, longest.to, size));
      jumps.sort(Comparator.comparingLong(Jump::from));
    }
  }

  /** The microseconds that had really passed since the origin. */
  public long elapsedAt(long clock) {
    long elapsed = clock - origin;
    for (Jump jump : jumps) {
      elapsed -= clock > jump.from + jump.span() / 2 ? jump.size : 0;
    }
    return Math.max(0, elapsed);
  }
}
