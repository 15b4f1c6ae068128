package reprise.postgres.gateway.probe;

import static reprise.postgres.gateway.probe.Probes.number;
import static reprise.postgres.gateway.probe.Probes.text;
import static reprise.postgres.gateway.probe.Probes.timing;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reprise.pgwire.Frame;
import reprise.postgres.gateway.statement.Deallocation;
import reprise.postgres.gateway.statement.TableSequences;

/** Sends the probes that count a session's draws from sequences. */
public final class DrawQueries {
  private static final int FEW_SEQUENCES = 4;

  private final Probes probes;
  private final Deallocation deallocation;

  /** The sequences whose {@code currval} the session is known to have. */
  private final Set<Long> defined = new HashSet<>(0);

  DrawQueries(Probes probes, Deallocation deallocation) {
    this.probes = probes;
    this.deallocation = deallocation;
  }

  /** After a statement that may have discarded the session's sequence values. */
  public void forget() {
    defined.clear();
  }

  /** Whether the snapshot probes around the next statement can count its draws from it. */
  public boolean mayTally(long sequence) {
    return defined.contains(sequence) && !deallocation.isPossible() && !probes.keepsCommand();
  }

  /** What a statement drew between two such probes. */
  public Probes.Drawn between(
      long sequence, SnapshotProbe.Tally ahead, SnapshotProbe.Tally behind) {
    boolean counted = ahead.reads() >= 0 && behind.reads() >= 0;
    return drawn(
        sequence,
        counted ? behind.reads() - ahead.reads() : -1,
        ahead.standing().equals(behind.standing()) ? behind.last() : null);
  }

  /** Gives the last value of each of the table's sequences. */
  public void positions(
      TableSequences listed, Consumer<Frame> failed, BiConsumer<Long, Long> found) {
    probes.ask(
        ProbeQuery.POSITIONS,
        List.of(listed.table(), listed.byTable()),
        failed,
        values -> {
          for (int i = 0; i < values.size(); i += 2) {
            found.accept(number(values.get(i), 0), number(values.get(i + 1), Long.MIN_VALUE));
          }
        });
  }

  /** It fills {@code reads} for {@link #afterDraws}. */
  public void beforeDraws(
      List<Long> sequences,
      @Nullable TableSequences ofTarget,
      long[] reads,
      Consumer<Frame> failed,
      Consumer<Probes.Timing> found) {
    if (areFew(sequences, ofTarget)) {
      askEach(
          ProbeQuery.BEFORE_DRAW,
          sequences,
          failed,
          (row, i) -> {
            reads[i] = text(row.get(2)).equals("on") ? Long.parseLong(text(row.get(3))) : -1;
            found.accept(timing(row));
          });
      return;
    }
    probes.ask(ProbeQuery.PICK_DRAWS, withTable(ofTarget, array(sequences)), failed, _ -> {});
    probes.ask(ProbeQuery.BEFORE_DRAWS, List.of(), failed, row -> found.accept(timing(row)));
  }

  /** Finds out whether {@code currval} would fail. It needs PL/pgSQL. */
  public void tryDraws(
      List<Long> sequences, @Nullable TableSequences ofTarget, Consumer<Frame> failed) {
    if (areFew(sequences, ofTarget)) {
      for (int i = 0; i < sequences.size(); i++) {
        if (needsATry(defined.contains(sequences.get(i)))) {
          probes.ask(ProbeQuery.LIST_DRAW, arguments(sequences, i), failed, _ -> {});
          probes.ask(ProbeQuery.TRY_DRAWS, List.of(), failed, _ -> {});
        }
      }
    } else if (needsATry(ofTarget == null && defined.containsAll(sequences))) {
      probes.ask(ProbeQuery.LIST_DRAWS, List.of(), failed, _ -> {});
      probes.ask(ProbeQuery.TRY_DRAWS, List.of(), failed, _ -> {});
    }
  }

  /**
   * In the place of {@link #tryDraws}: leaves a draw unknown unless the session has that sequence's
   * value, or the statement is {@code sure} to have drawn from it.
   */
  public void spareDraws(
      List<Long> sequences,
      @Nullable TableSequences ofTarget,
      @Nullable TableSequences sure,
      Consumer<Frame> failed) {
    if (areFew(sequences, ofTarget)) {
      for (int i = 0; i < sequences.size(); i++) {
        if (needsATry(defined.contains(sequences.get(i)))) {
          probes.ask(
              ProbeQuery.SPARE_DRAW,
              withTable(sure, sequences.get(i).toString(), standing(i)),
              failed,
              _ -> {});
        }
      }
    } else if (needsATry(ofTarget == null && defined.containsAll(sequences))) {
      List<Long> known = deallocation.isPossible() ? List.of() : List.copyOf(defined);
      probes.ask(ProbeQuery.SPARE_DRAWS, withTable(sure, array(known)), failed, _ -> {});
    }
  }

  /** Call it behind {@link #tryDraws} or {@link #spareDraws}. */
  public void afterDraws(
      List<Long> sequences,
      @Nullable TableSequences ofTarget,
      long[] reads,
      Consumer<Frame> failed,
      BiConsumer<Long, Probes.Drawn> found) {
    if (probes.keepsCommand() && (ofTarget != null || !defined.containsAll(sequences))) {
      // To try currval first would begin a command, so these draws stay unknown.
      return;
    }
    if (areFew(sequences, ofTarget)) {
      askEach(
          ProbeQuery.AFTER_DRAW,
          sequences,
          failed,
          (row, i) -> {
            boolean counted = reads[i] >= 0 && text(row.get(0)).equals("on");
            found.accept(
                sequences.get(i),
                drawn(
                    sequences.get(i),
                    counted ? number(row.get(1), -1) - reads[i] : -1,
                    row.get(2) == null ? null : number(row.get(2), 0)));
          });
      return;
    }
    probes.ask(
        ProbeQuery.AFTER_DRAWS,
        List.of(),
        failed,
        row ->
            text(row.getFirst())
                .lines()
                .distinct()
                .map(line -> line.split(" ", -1))
                .forEach(
                    fields -> {
                      long sequence = Long.parseLong(fields[0]);
                      long count = fields[1].isEmpty() ? -1 : Long.parseLong(fields[1]);
                      found.accept(
                          sequence,
                          drawn(
                              sequence,
                              count,
                              fields[2].isEmpty() ? null : Long.valueOf(fields[2])));
                    }));
  }

  private static boolean areFew(List<Long> sequences, @Nullable TableSequences ofTarget) {
    return ofTarget == null && sequences.size() <= FEW_SEQUENCES;
  }

  private boolean needsATry(boolean areDefined) {
    return !probes.keepsCommand() && (deallocation.isPossible() || !areDefined);
  }

  private static List<String> withTable(@Nullable TableSequences table, String... rest) {
    return Stream.concat(
            table == null
                ? Stream.of("pg_catalog.pg_class", "")
                : Stream.of(table.table(), table.byTable()),
            Stream.of(rest))
        .toList();
  }

  private static List<String> arguments(List<Long> sequences, int i) {
    return List.of(sequences.get(i).toString(), "reprise.reads" + i, standing(i));
  }

  private static String standing(int i) {
    return "reprise.file" + i;
  }

  private Probes.Drawn drawn(long sequence, long count, @Nullable Long last) {
    if (last != null) {
      defined.add(sequence);
    }
    boolean known = count == 0 || (count > 0 && last != null);
    return new Probes.Drawn(known ? count : -1, last == null ? 0 : last);
  }

  private void askEach(
      ProbeQuery query,
      List<Long> sequences,
      Consumer<Frame> failed,
      ObjIntConsumer<List<byte @Nullable []>> found) {
    for (int i = 0; i < sequences.size(); i++) {
      int place = i;
      probes.ask(query, arguments(sequences, i), failed, row -> found.accept(row, place));
    }
  }

  private static String array(List<Long> numbers) {
    return numbers.stream().map(String::valueOf).collect(Collectors.joining(",", "{", "}"));
  }
}
