package reprise.postgres.proxy;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import reprise.pgwire.Frame;
import reprise.postgres.raw.Exchange;

/** The probes that tell what one Execute took from sequences. */
final class Draws {
  static final Draws NONE = new Draws(List.of());

  private final List<Long> sequences;
  private final long[] lastValues;

  Draws(List<Long> sequences) {
    this.sequences = sequences;
    lastValues = new long[sequences.size()];
  }

  void probeBefore(Probes probes, Consumer<Frame> failed) {
    for (int i = 0; i < lastValues.length; i++) {
      int index = i;
      probes.beforeDraw(sequences.get(i), failed, value -> lastValues[index] = value);
    }
  }

  /** Returns a list that the replies will fill. */
  List<Exchange.Draw> probeAfter(Probes probes, Consumer<Frame> failed) {
    var found = new ArrayList<Exchange.Draw>();
    for (int i = 0; i < lastValues.length; i++) {
      int index = i;
      probes.afterDraw(sequences.get(i), () -> lastValues[index], failed, found::add);
    }
    return found;
  }
}
