package reprise.run;

import java.util.List;
import reprise.model.Codec;

/**
 * How far one lane is.
 *
 * @param page no step above {@code settled} lies before this page
 * @param settled no request up to this position is ever repeated: its transaction has ended
 * @param compared every request up to this position has been judged and counted
 */
public record Mark(long page, long settled, long compared) {
  public static final Mark START = new Mark(0, 0, 0);
  public static final Mark END = new Mark(Long.MAX_VALUE, Long.MAX_VALUE, Long.MAX_VALUE);

  public static final Codec<Mark> CODEC =
      new Codec<>(
          (mark, out) -> out.varint(mark.page).varint(mark.settled).varint(mark.compared),
          in -> new Mark(in.varint(), in.varint(), in.varint()));

  public static long leastSettled(List<Mark> marks) {
    return marks.stream().mapToLong(Mark::settled).min().orElseThrow();
  }

  public static long leastCompared(List<Mark> marks) {
    return marks.stream().mapToLong(Mark::compared).min().orElseThrow();
  }
}
