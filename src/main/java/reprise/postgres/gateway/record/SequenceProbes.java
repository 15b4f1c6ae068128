package reprise.postgres.gateway.record;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import reprise.pgwire.Frame;
import reprise.postgres.gateway.probe.Probes;
import reprise.postgres.gateway.probe.SequencePositions;
import reprise.postgres.gateway.probe.SnapshotProbe;
import reprise.postgres.gateway.statement.ListedRows;
import reprise.postgres.gateway.statement.LoneDraw;
import reprise.postgres.gateway.statement.TableSequences;
import reprise.postgres.raw.Exchange;
import reprise.postgres.sql.text.Tokens;

/**
 * The probes that tell what one Execute took from sequences. They lock a sequence only once the
 * statement has, or is sure to and already holds its table.
 */
final class SequenceProbes {
  /** A value, and {@link SequencePositions#setBacks} as it was drawn. */
  record Last(long value, long setBacks) {}

  private final SessionRecorder recorder;
  private final SequencePositions positions;
  private final List<Long> sequences;
  private final @Nullable TableSequences ofTarget;
  private final long setBacks;
  private final long[] reads;

  /** Where they stood before the statement, as far as is known. */
  private final Map<Long, List<Long>> earlier = new HashMap<>();

  private int probed;
  private boolean metSetBack;

  SequenceProbes(
      SessionRecorder recorder, List<Long> sequences, @Nullable TableSequences ofTarget) {
    this.ofTarget = ofTarget;
    this.recorder = recorder;
    this.sequences = sequences;
    reads = new long[sequences.size()];
    positions = recorder.recording.positions;
    setBacks = positions.setBacks();
    sequences.forEach(sequence -> earlier.put(sequence, positions.of(sequence)));
  }

  /** Call it once the statement has been parsed or bound, and before it runs. */
  void probeBefore(
      @Nullable TableSequences listed, Consumer<Frame> failed, Consumer<Probes.Timing> timed) {
    if (ofTarget != null) {
      ofTarget.bounded().forEach(sequence -> earlier.put(sequence, positions.of(sequence)));
    }
    if (listed != null && !recorder.probes.keepsCommand()) {
      recorder.probes.draws.positions(
          listed,
          failed,
          (sequence, value) -> {
            earlier.put(sequence, List.of(value));
            probed++;
          });
    }
    recorder.probes.draws.beforeDraws(sequences, ofTarget, reads, failed, timed);
  }

  /** Returns a list that the replies will fill. */
  List<Exchange.Draw> probeAfter(Tokens sql, Consumer<Frame> failed) {
    if (recorder.recording.planned != 0) {
      recorder.probes.draws.tryDraws(sequences, ofTarget, failed);
    } else if (!LoneDraw.isAllOf(sql)) {
      TableSequences sure =
          ListedRows.ofAnyLength(sql, recorder.recording.hazards.sequences().serials());
      recorder.probes.draws.spareDraws(sequences, ofTarget, sure, failed);
    }
    var found = new ArrayList<Exchange.Draw>();
    recorder.probes.draws.afterDraws(
        sequences, ofTarget, reads, failed, (sequence, drawn) -> found.add(draw(sequence, drawn)));
    return found;
  }

  /** In the place of both, for one sequence that the snapshot probes have counted. */
  List<Exchange.Draw> between(SnapshotProbe.Tally ahead, SnapshotProbe.Tally behind) {
    long sequence = sequences.getFirst();
    return List.of(draw(sequence, recorder.probes.draws.between(sequence, ahead, behind)));
  }

  /** Call it once the replies are in. */
  void describeBounds(Exchange exchange) {
    exchange.set(Exchange.Flag.PROBED_BOUNDS, ofTarget == null && probed == earlier.size());
    exchange.set(Exchange.Flag.MET_SET_BACK, metSetBack);
  }

  /** The session's own last draw counts too, since it may have ended after this one was sent. */
  private Exchange.Draw draw(long sequence, Probes.Drawn drawn) {
    var values = new ArrayList<>(earlier.getOrDefault(sequence, List.of()));
    long before = SequencePositions.UNKNOWN;
    if (drawn.count() > 0 && setBacks == positions.setBacks()) {
      Last own = recorder.lastDrawn.put(sequence, new Last(drawn.last(), setBacks));
      if (own != null && own.setBacks == setBacks) {
        values.add(own.value);
      }
      before = positions.before(sequence, drawn, values);
      metSetBack |=
          (before == SequencePositions.UNKNOWN || before == drawn.last())
              && values.stream().anyMatch(it -> it != SequencePositions.UNKNOWN);
      positions.note(sequence, drawn.last(), setBacks);
    }
    return new Exchange.Draw(sequence, before, drawn.count(), drawn.last());
  }
}
