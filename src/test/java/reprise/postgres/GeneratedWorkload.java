package reprise.postgres;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * What a seed makes of the grammar of its {@link WorkloadKind}.
 *
 * @param statements for each table in play. They have arguments: {@code ?k} is a hot key, {@code
 *     ?n} one or NULL, {@code ?s} one as text, and {@code ?v} any number
 * @param keys how many keys are hot
 * @param bypassing how many of the sessions pass no gateway
 * @param inTurns whether one statement runs at a time, and gives up if it meets a lock. Nothing
 *     races then. Otherwise the sessions run side by side.
 * @param exact whether they take turns and leave out the SQL that may be in doubt
 */
record GeneratedWorkload(
    long seed,
    String schema,
    List<List<String>> statements,
    List<String> isolations,
    int keys,
    int sessions,
    int bypassing,
    boolean inTurns,
    boolean exact,
    boolean rowChanges) {
  /** Alters a column that no condition reads, so that it adds no lock wait. */
  static final String PLANTED_CHANGE =
      """
      CREATE FUNCTION planted() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
        NEW.note := (NEW.v % 4 = 0)::int;
        RETURN NEW;
      END $$;
      CREATE TRIGGER planted BEFORE INSERT OR UPDATE ON a FOR EACH ROW EXECUTE FUNCTION planted();
      CREATE TRIGGER planted BEFORE INSERT OR UPDATE ON b FOR EACH ROW EXECUTE FUNCTION planted();
      CREATE TRIGGER planted BEFORE INSERT OR UPDATE ON c FOR EACH ROW EXECUTE FUNCTION planted();
      CREATE TRIGGER planted BEFORE INSERT OR UPDATE ON d FOR EACH ROW EXECUTE FUNCTION planted();
      DO $$ BEGIN IF to_regclass('other.a') IS NOT NULL THEN
        CREATE TRIGGER planted BEFORE INSERT OR UPDATE ON other.a FOR EACH ROW EXECUTE FUNCTION planted();
      END IF; END $$;
      """;

  private static final int STEPS = 2400;
  private static final int STEPS_PER_EPISODE = 60;
  private static final List<List<String>> ISOLATIONS =
      List.of(
          List.of("READ COMMITTED"),
          List.of("READ COMMITTED"),
          List.of("REPEATABLE READ"),
          List.of("REPEATABLE READ", "SERIALIZABLE"),
          List.of("READ UNCOMMITTED", "READ COMMITTED", "REPEATABLE READ", "SERIALIZABLE"));

  /** Any four early seeds in a row have both schedules, with and without row changes. */
  static GeneratedWorkload of(long seed) {
    var random = new SplittableRandom(seed);
    WorkloadKind kind = WorkloadKind.of(seed);
    boolean application = kind != WorkloadKind.PLAIN;
    Grammar grammar = kind.grammar();
    boolean inTurns = (seed & 1) == 0;
    boolean exact = inTurns && !(kind.hasDoubtsInTurns() && (seed & 2) != 0);
    if (inTurns) {
      grammar.redefine("catching", List.of("<upsert>"));
    }
    if (exact) {
      grammar.prefer("exact-");
    }
    List<String> inPlay = List.of(grammar.expand("<in-play>", random).split(" ", 0));
    grammar.redefine("table", inPlay);
    List<String> children =
        grammar.alternatives("child").stream().filter(inPlay::contains).toList();
    if (!children.isEmpty()) {
      grammar.redefine("child", children);
    }
    if (application) {
      // These often write several rows, whose order would decide which gets which serial.
      grammar.redefine("log-key", List.of("()"));
    }
    String schema =
        grammar.alternatives("schema").stream()
            .map(line -> grammar.expand(line, random) + ";\n")
            .filter(line -> !line.startsWith("--"))
            .collect(joining());
    var statements = new ArrayList<List<String>>();
    for (String table : inPlay) {
      grammar.redefine("table", List.of(table));
      var rules = new ArrayList<>(grammar.alternatives("staple"));
      rules.addAll(Collections.nCopies(random.nextInt(4, 12), "<statement>"));
      statements.add(rules.stream().map(it -> grammar.expand(it, random)).toList());
    }
    if (kind == WorkloadKind.UNIQUE_VALUES) {
      List<String> isolations = List.of("READ COMMITTED", "REPEATABLE READ");
      int bypassing = (seed & 2) == 0 ? 0 : 4;
      return new GeneratedWorkload(
          seed, schema, statements, isolations, 6, 24, bypassing, inTurns, exact, true);
    }
    if (kind.hasAReplica()) {
      List<String> isolations = List.of("READ COMMITTED", "REPEATABLE READ");
      int keys = kind == WorkloadKind.REPLICA_READS ? 8 : random.nextInt(3, 12);
      return new GeneratedWorkload(
          seed, schema, statements, isolations, keys, 12, 0, inTurns, exact, true);
    }
    if (kind == WorkloadKind.READS) {
      return new GeneratedWorkload(
          seed,
          schema,
          statements,
          ISOLATIONS.getFirst(),
          16,
          12,
          0,
          inTurns,
          exact,
          (seed & 6) != 6);
    }
    return new GeneratedWorkload(
        seed,
        schema,
        statements,
        kind == WorkloadKind.QUEUES ? ISOLATIONS.getFirst() : Grammar.any(ISOLATIONS, random),
        random.nextInt(3, 12),
        random.nextInt(4, 11),
        0,
        inTurns,
        exact,
        application ? (seed & 14) != 14 : (seed & 2) == 0);
  }

  /** Sends it through the gateways. */
  void run(Rig rig) throws Exception {
    var random = new SplittableRandom(seed);
    List<List<String>> episodes =
        Stream.generate(() -> episode(random)).limit(STEPS / STEPS_PER_EPISODE).toList();
    var steps = new AtomicInteger();
    Supplier<List<String>> inUse = () -> episodes.get(steps.getAndIncrement() / STEPS_PER_EPISODE);
    var all = new ArrayList<GeneratedSession>();
    try {
      for (int i = 0; i < sessions; i++) {
        all.add(new GeneratedSession(this, rig, i, random.split()));
      }
      if (inTurns) {
        for (int i = 0; i < STEPS; i++) {
          Rig.pace(STEPS);
          Grammar.any(all, random).step(inUse.get());
        }
      } else {
        runSideBySide(all, inUse);
      }
    } finally {
      for (GeneratedSession session : all) {
        session.close();
      }
    }
  }

  /**
   * Mostly a few statements, since each further write adds edges that may hide a missing one. The
   * two that watch a table add none.
   */
  private List<String> episode(SplittableRandom random) {
    List<String> all = statements.stream().flatMap(List::stream).toList();
    if (random.nextInt(5) == 0) {
      return all;
    }
    List<String> ofOneTable = Grammar.any(statements, random);
    List<String> related = random.nextBoolean() ? all : ofOneTable;
    var few = new ArrayList<>(ofOneTable.subList(0, 2));
    for (int left = random.nextInt(1, 6); left > 0; left--) {
      few.add(Grammar.any(related, random));
    }
    return few;
  }

  private void runSideBySide(List<GeneratedSession> all, Supplier<List<String>> inUse)
      throws Exception {
    try (var threads = Executors.newCachedThreadPool()) {
      var running = new ArrayList<Future<?>>();
      for (GeneratedSession session : all) {
        running.add(
            threads.submit(
                () -> {
                  try (session) {
                    for (int i = 0; i < STEPS / sessions; i++) {
                      Rig.pace(STEPS / sessions);
                      session.step(inUse.get());
                    }
                  }
                  return session;
                }));
      }
      for (Future<?> each : running) {
        each.get();
      }
    }
  }

  String summary() {
    return "%d sessions %s on %d keys, %s row changes, %s"
        .formatted(
            sessions,
            inTurns ? "in turns" : "side by side",
            keys,
            rowChanges ? "with" : "no",
            String.join("/", isolations));
  }

  @Override
  public String toString() {
    return "-- %s%n%s%n%s%n"
        .formatted(
            summary(), schema, statements.stream().flatMap(List::stream).collect(joining("\n")));
  }
}
