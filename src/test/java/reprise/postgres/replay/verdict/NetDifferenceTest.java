package reprise.postgres.replay.verdict;

import static org.assertj.core.api.Assertions.assertThat;
import static reprise.postgres.replay.verdict.NetDifference.Side.PRODUCTION;
import static reprise.postgres.replay.verdict.NetDifference.Side.TEST;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import reprise.model.ByteReader;
import reprise.model.ByteWriter;
import reprise.postgres.changes.logical.RowChange;
import reprise.postgres.changes.logical.RowKeys;

class NetDifferenceTest {
  private static final RowKeys KEYS =
      new RowKeys(
          Map.of(
              "keyed", new RowKeys.Key(List.of("id"), true),
              "log", new RowKeys.Key(List.of(), false),
              "whole", new RowKeys.Key(List.of("id", "v", "big"), false)),
          Set.of(),
          Map.of());

  /** A table of four rows at first, and the changes that the server would decode. */
  private static final class Model {
    final Map<Integer, List<Integer>> rows = new HashMap<>();
    final List<RowChange> changes = new ArrayList<>();

    Model(List<Integer> steps) {
      IntStream.range(0, 4).forEach(id -> rows.put(id, List.of(0, id)));
      steps.forEach(step -> take(step % 5, step / 5 % 5, step / 25 % 2, step / 50 % 5));
    }

    private void take(int kind, int id, int value, int other) {
      List<Integer> old = rows.get(id);
      String head = "id[integer]:%d v[integer]:%d".formatted(kind == 3 ? other : id, value);
      if (old == null) {
        rows.put(id, List.of(value, other));
        add("INSERT: id[integer]:%d v[integer]:%d big[text]:'%d'".formatted(id, value, other));
      } else if (kind == 0) {
        rows.remove(id);
        add("DELETE: id[integer]:" + id);
      } else if (kind == 1) {
        rows.put(id, List.of(value, old.get(1)));
        add("UPDATE: " + head + " big[text]:unchanged-toast-datum");
      } else if (kind != 3) {
        rows.put(id, List.of(value, other % 2));
        add("UPDATE: %s big[text]:'%d'".formatted(head, other % 2));
      } else if (!rows.containsKey(other)) {
        rows.put(other, List.of(value, rows.remove(id).get(1)));
        add(
            "UPDATE: old-key: id[integer]:%d new-tuple: %s big[text]:'%d'"
                .formatted(id, head, old.get(1)));
      }
    }

    private void add(String change) {
      changes.add(RowChange.parse(0, "table keyed: " + change));
    }
  }

  @Test
  void itNamesEachTableThatDiffersAndNoneThatHadTheSameChanges() {
    int differed = 0;
    int sure = 0;
    for (int seed = 0; seed < 20_000; seed++) {
      var random = new Random(seed);
      List<Integer> steps = random.ints(1 + random.nextInt(20), 0, 250).boxed().toList();
      var edited = new ArrayList<>(steps);
      int at = random.nextInt(steps.size());
      switch (seed % 4) {
        case 0 -> edited.remove(/* index */ at);
        case 1 -> edited.add(at, random.nextInt(250));
        case 2 -> Collections.swap(edited, at, random.nextInt(steps.size()));
        default -> edited.set(at, random.nextInt(250));
      }
      var production = new Model(steps);
      var test = new Model(edited);
      if (!production.rows.equals(test.rows)) {
        differed++;
        NetDifference found = inAnyStep(production, test, random, seed % 3 == 0 ? 4 : 100);
        assertThat(found.tables()).as("seed %d", seed).containsExactly("keyed");
        sure += found.surelyDiffering().size();
      } else {
        NetDifference found = inAnyStep(production, test, random, seed % 3 == 0 ? 4 : 100);
        assertThat(found.surelyDiffering()).as("seed %d", seed).isEmpty();
      }
      NetDifference same = inAnyStep(production, production, random, 100);
      assertThat(same.tables()).as("seed %d", seed).isEmpty();
      assertThat(same.openRows()).isZero();
    }
    assertThat(differed).isGreaterThan(5000);
    assertThat(sure).isGreaterThan(differed / 3);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          # A row that was mended, a column that was added, and a table that was.
          keyed: INSERT: 1 2 3 | keyed: INSERT: 1 9 3; keyed: UPDATE: 1 2 3 | ""
          keyed: INSERT: 1 2 3 | keyed: INSERT: 1 2 3 added[integer]:4 | ""
          keyed: INSERT: 1 2 3 | keyed: INSERT: 1 2 3; audit: INSERT: 1 2 3 | ""
          keyed: INSERT: 1 2 3 | keyed: INSERT: 1 null 3 | keyed
          keyed: INSERT: 1 2 3 | keyed: INSERT: 1 3 2 | keyed
          keyed: INSERT: 1 2 3 | keyed: INSERT: 1 2 3; log: INSERT: 1 2 3 | log
          log: INSERT: 1 2 3; log: INSERT: 4 5 6 | log: INSERT: 4 5 6; log: INSERT: 1 2 3 | ""
          log: INSERT: 1 2 3; log: INSERT: 4 5 6 | log: INSERT: 1 5 3; log: INSERT: 4 2 6 | log
          # Nothing tells which rows these were of.
          log: UPDATE: 1 2 3 | log: UPDATE: 1 2 3 | log
          keyed: DELETE: (no-tuple-data) | keyed: DELETE: (no-tuple-data) | keyed
          audit, keyed: TRUNCATE: (no-flags) | audit, keyed: TRUNCATE: (no-flags) | keyed
          whole: DELETE: 1 2 3 | whole: DELETE: 1 2 3 | ""
          whole: DELETE: 1 2 3 | whole: DELETE: 1 2 4 | whole
          whole: UPDATE: old-key: 1 2 3 new-tuple: 1 5 3 | whole: UPDATE: old-key: 1 4 3 new-tuple: 1 5 3 | whole
          """)
  void kindsOfChange(String production, String test, String differing) {
    NetDifference difference = newDifference(100);
    changes(production).forEach(it -> difference.add(PRODUCTION, it));
    changes(test).forEach(it -> difference.add(TEST, it));
    assertThat(String.join(",", difference.tables())).isEqualTo(differing);
  }

  private static Stream<RowChange> changes(String brief) {
    return Stream.of(brief.split("; ", -1))
        .map(
            it ->
                it.replaceAll(
                    "(\\d) (\\d|null) (\\d)", "id[integer]:$1 v[integer]:$2 big[text]:'$3'"))
        .map(it -> RowChange.parse(0, "table " + it));
  }

  private static NetDifference inAnyStep(Model production, Model test, Random random, int most) {
    NetDifference difference = newDifference(most);
    Iterator<RowChange> left = production.changes.iterator();
    Iterator<RowChange> right = test.changes.iterator();
    while (left.hasNext() || right.hasNext()) {
      if (left.hasNext() && (!right.hasNext() || random.nextBoolean())) {
        difference.add(PRODUCTION, left.next());
      } else {
        difference.add(TEST, right.next());
      }
      if (left.hasNext() != right.hasNext()) {
        var checkpoint = new ByteWriter();
        difference.writeTo(checkpoint);
        difference = newDifference(most);
        difference.readFrom(new ByteReader(checkpoint.toArray()));
      }
    }
    return difference;
  }

  private static NetDifference newDifference(int mostRows) {
    Set<String> columns = Set.of("id", "v", "big");
    return new NetDifference(
        KEYS, Map.of("keyed", columns, "log", columns, "whole", columns), mostRows);
  }
}
