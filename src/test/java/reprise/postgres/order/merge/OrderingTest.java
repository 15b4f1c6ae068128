package reprise.postgres.order.merge;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import reprise.capture.block.BlockBuilder;
import reprise.harness.Running;
import reprise.host.TestHosts;
import reprise.model.Json;
import reprise.model.Reloadable;
import reprise.model.Request;
import reprise.model.Statement;
import reprise.model.Touch;
import reprise.postgres.capture.lifecycle.OrderingInput;
import reprise.postgres.connection.OffLoop;
import reprise.postgres.directions.Directions;
import reprise.postgres.order.model.Action;
import reprise.postgres.raw.Exchange;

/**
 * Orders saved raw streams, with no server. {@code tools/random-workloads} leaves such an {@code
 * input.zip} for each seed that fails, so a race needs to happen only once. {@code
 * bench/postgres-order} saves those of whole loads.
 */
class OrderingTest {
  private static final Path SAMPLES = Path.of("src/test/resources/reprise/postgres/order/merge");

  private static final String LONG_READERS = "long-readers.zip";

  @AutoClose private static final TestHosts HOSTS = new TestHosts();
  private static OffLoop loop;

  /** A client's query or write, and the index of its request. */
  private record Placed(Exchange call, int place) {}

  @BeforeAll
  static void start(@TempDir Path folder) {
    loop = new OffLoop(HOSTS.loop(folder));
  }

  static List<Path> samples() throws IOException {
    try (Stream<Path> files = Files.list(SAMPLES)) {
      return files.sorted().toList();
    }
  }

  static List<Path> samplesWithRowChanges() throws IOException {
    var found = new ArrayList<Path>();
    for (Path sample : samples()) {
      if (OrderingInput.read(sample).hasRowChanges()) {
        found.add(sample);
      }
    }
    return found;
  }

  /** Prints {@link #allOutput}. Takes a folder that it may use. */
  public static void main(String[] arguments) throws IOException {
    try (HOSTS) {
      start(Path.of(arguments[0]));
      allOutput().forEach(System.out::println);
    }
  }

  @Test
  void theOutputIsTheSameBytesOnAnyNumberOfThreads(@TempDir Path folder) throws IOException {
    List<String> expected = allOutput();
    for (int processors : List.of(1, 3, 32)) {
      List<String> command =
          List.of(
              Path.of(System.getProperty("java.home"), "bin", "java").toString(),
              "-XX:ActiveProcessorCount=" + processors,
              "-XX:+UseSerialGC",
              "-XX:TieredStopAtLevel=1",
              "-cp",
              System.getProperty("java.class.path"),
              OrderingTest.class.getName(),
              folder.resolve("" + processors).toString());
      assertThat(new Running(command, Path.of("."), Map.of()).await().expect(0).out().lines())
          .withFailMessage("other bytes on %d processors", processors)
          .isEqualTo(expected);
    }
  }

  @ParameterizedTest
  @MethodSource("samples")
  void eachStatementIsOneRequestInItsSessionsOrder(Path sample) throws IOException {
    OrderingInput input = OrderingInput.read(sample);
    List<Request> requests = input.order(loop).requests();
    assertThat(place(input.records(loop), requests))
        .hasSizeGreaterThan(100)
        .allSatisfy(
            it -> {
              Request request = requests.get(it.place);
              assertThat(request.call().statement()).isEqualTo(it.call.statement);
              assertThat(request.call().arguments()).containsExactlyElementsOf(it.call.arguments);
              assertThat(request.outcome().sameResultAs(it.call.outcome)).isTrue();
            });
  }

  @ParameterizedTest
  @MethodSource("samplesWithRowChanges")
  void eachSegmentIsWholeBatchesThatHaveBeenGivenOut(Path sample) throws IOException {
    OrderingInput.Ordered order = inSegments(sample).order(loop);
    List<OrderingInput.Published> segments = order.findings().segments();

    assertThat(segments.stream().map(OrderingInput.Published::end).distinct())
        .hasSizeGreaterThan(10);
    assertThat(segments).map(OrderingInput.Published::end).isSorted();
    for (OrderingInput.Published segment : segments) {
      Predicate<Request> isFinal = it -> it.key().compareTo(segment.end()) < 0;
      assertThat(order.requests().stream().filter(isFinal).count())
          .isEqualTo(segment.requests())
          .isEqualTo(
              order.batches().subList(0, segment.batches()).stream()
                  .filter(batch -> batch.stream().allMatch(isFinal))
                  .mapToLong(List::size)
                  .sum());
    }
  }

  /**
   * If this fails with "a checkpoint cannot hold", make that field plain data, or make it {@code
   * transient} in a {@link Reloadable}. A lambda must be of a serializable type.
   */
  @ParameterizedTest
  @MethodSource("samplesWithRowChanges")
  void aReloadAfterEverySegmentChangesNoByte(Path sample) throws IOException {
    OrderingInput whole = OrderingInput.read(sample);
    Duration segment = Duration.ofMillis(Math.max(20, whole.window(loop).toMillis() / 100));
    OrderingInput chain = whole.inSegments(loop, segment, 8);
    List<String> expected = output(chain);
    assertThat(output(chain.reloadingEvery(1)))
        .withFailMessage("other bytes after reloads")
        .isEqualTo(expected);
  }

  /** Seams fall inside transactions and queues, and objects are chosen as statements first come. */
  @ParameterizedTest
  @MethodSource("samplesWithRowChanges")
  void shortSegmentsKeepEveryConflictAndAddNoDoubt(Path sample) throws IOException {
    var whole = new StepGraph(OrderingInput.read(sample).order(loop).requests());
    var chain = new StepGraph(inSegments(sample).order(loop).requests());

    assertThat(chain.checks()).isEqualTo(whole.checks());
    assertThat(chain.criticalPath()).isLessThan(whole.criticalPath() * 11 / 10);
    assertThat(
            whole.conflictsLeftOpenBy(
                new StepGraph(inSegments(sample).withRowsAtOnce().order(loop).requests())))
        .isEmpty();
  }

  /** Its sessions take turns, and so are idle in their transactions for many segments. */
  @Test
  void aLongReadersSnapshotReadsEveryTable() throws IOException {
    List<Request> parts = inSegments(SAMPLES.resolve(LONG_READERS)).order(loop).requests();
    Predicate<Request> readsAll =
        it -> it.touches().contains(Touch.wholeTable(Touch.Mode.READ, Touch.EVERY_TABLE));

    assertThat(parts.stream().filter(readsAll).count())
        .isGreaterThan(requests(LONG_READERS).stream().filter(readsAll).count());
  }

  @Test
  void objectsThatComeIntoUseLaterGetAFence() throws IOException {
    Predicate<Request> fences =
        it ->
            it.touches().stream()
                .anyMatch(
                    touch -> touch.table().contains("#by ") && touch.mode() == Touch.Mode.WRITE);

    assertThat(requests("shop.zip")).noneMatch(fences);
    assertThat(inSegments(SAMPLES.resolve("shop.zip")).order(loop).requests()).anyMatch(fences);
  }

  @Test
  void aQueryFollowsJustTheCommitsThatItsSnapshotSees() throws IOException {
    OrderingInput input = OrderingInput.read(SAMPLES.resolve("commit-behind-a-rollback.zip"));
    List<Request> requests = input.order(loop).requests();
    List<Placed> statements = place(input.records(loop), requests);
    var commits = new HashMap<Long, Integer>();
    for (Placed it : statements) {
      int end = endOfTransaction(requests, it.place);
      if (it.call.xid != 0 && commits(requests.get(end))) {
        commits.put(it.call.xid, end);
      }
    }
    assertThat(commits).hasSizeGreaterThan(100);
    assertThat(statements)
        .filteredOn(it -> it.call.is(Exchange.Flag.PINNED))
        .hasSizeGreaterThan(100)
        .allMatch(
            query ->
                commits.entrySet().stream()
                    .allMatch(
                        it ->
                            query.call.before.sees(it.getKey()) == (it.getValue() < query.place)));
  }

  /** Sessions insert one key with ON CONFLICT DO NOTHING and delete it, under REPEATABLE READ. */
  @Test
  void anInsertThatMetAConflictRunsWhileTheOtherRowLasts() throws IOException {
    var leavesRow = new HashMap<Long, Boolean>();
    var atSavepoints = new HashMap<String, Boolean>();
    var metRow = new HashSet<Long>();
    var conflicts = new ArrayList<Boolean>();
    boolean exists = false;
    for (Request it : requests("conflict-that-goes-away.zip")) {
      String text = it.call().statement().text();
      boolean inserts = text.startsWith("INSERT");
      if (inserts && it.outcome().sqlState().equals(Action.CONFLICT)) {
        if (exists) {
          metRow.add(it.session());
        }
        if (action(it) != Directions.Action.TRY) {
          conflicts.add(metRow.remove(it.session()));
        }
      } else if (it.kind() == Request.Kind.WRITE && it.outcome().rowCount() == 1) {
        leavesRow.put(it.session(), inserts);
      } else if (text.startsWith("SAVEPOINT")) {
        atSavepoints.put(it.session() + text, leavesRow.get(it.session()));
      } else if (text.startsWith("ROLLBACK TO")) {
        leavesRow.put(
            it.session(),
            atSavepoints.get(it.session() + text.replace("ROLLBACK TO", "SAVEPOINT")));
      }
      Boolean left = it.closes() ? leavesRow.remove(it.session()) : null;
      exists = (left != null && commits(it)) ? left : exists;
    }
    assertThat(conflicts).hasSizeGreaterThan(50).containsOnly(true);
  }

  /**
   * An insert's deferred check waits for the deleter of its parent row. The first statement that
   * sees its commit had begun before the deleter's own commit was sent, which failed.
   */
  @Test
  void aCommitFollowsTheRollbackThatItsCheckWaitedFor() throws IOException {
    List<Request> requests = requests("commit-behind-a-rollback.zip");
    List<String> lines = Listing.ofRequests(requests);
    int insert = last(lines, ".* INSERT INTO c .*, 00000005, 00000005, NULL, s1, 00000029].*");
    int delete = last(lines.subList(0, insert), ".*DELETE FROM b .*\\[00000005].*");
    int rollback = endOfTransaction(requests, delete);
    assertThat(action(requests.get(rollback))).isEqualTo(Directions.Action.CHECK_AND_ROLL_BACK);
    assertThat(rollback).isGreaterThan(insert).isLessThan(endOfTransaction(requests, insert));
  }

  /** Its trigger read a table before one commit, and the next may have freed its row. */
  @Test
  void aWriteThatGoesBehindACommitWhichItDidNotSeeHasRaced() throws IOException {
    List<Request> requests = requests("write-behind-an-unseen-commit.zip");
    Request write =
        requests.get(
            last(Listing.ofRequests(requests), ".*INSERT INTO b .*\\[3, 1, 4, 3, 's1', 4, 0].*"));
    assertThat(Directions.decode(write.call().context()).edits).isNotEmpty();
    assertThat(Directions.decode(write.call().context()).race).isNotEqualTo(Directions.Race.NONE);
  }

  /** A queue's takes run beside each other, so each has several places. */
  @Test
  void eachTryOfAMendedWriteHasAllItsEdits() throws IOException {
    var tries = new HashMap<Long, List<byte[]>>();
    int compared = 0;
    for (Request it : requests("queue.zip")) {
      Directions directions = Directions.decode(it.call().context());
      if (directions.is(Directions.Flag.PROVISIONAL)) {
        tries.computeIfAbsent(it.session(), _ -> new ArrayList<>()).add(directions.edits);
      } else if (it.kind() == Request.Kind.WRITE) {
        List<byte[]> earlier = Objects.requireNonNullElse(tries.remove(it.session()), List.of());
        assertThat(earlier).allSatisfy(edits -> assertThat(edits).isEqualTo(directions.edits));
        if (directions.edits.length > 0) {
          assertThat(Json.MAPPER.readTree(directions.edits).valueStream())
              .map(edit -> edit.get("table").asString())
              .isSubsetOf(directions.writtenTables);
          compared += earlier.size();
        }
      }
    }
    assertThat(compared).isGreaterThan(10);
  }

  private static List<String> allOutput() throws IOException {
    var lines = new ArrayList<String>();
    for (Path sample : samples()) {
      OrderingInput whole = OrderingInput.read(sample);
      for (OrderingInput input :
          sample.endsWith(LONG_READERS) ? List.of(whole, inSegments(sample)) : List.of(whole)) {
        lines.addAll(output(input));
      }
    }
    return lines;
  }

  private static List<String> output(OrderingInput input) {
    var lines = new ArrayList<String>();
    OrderingInput.Ordered ordered = input.order(loop);
    for (List<Request> batch : ordered.batches()) {
      var block = new BlockBuilder();
      batch.forEach(block::add);
      lines.add(Base64.getEncoder().encodeToString(block.finish().bytes()));
    }
    lines.addAll(ordered.findings().lines());
    return lines;
  }

  private static OrderingInput inSegments(Path sample) throws IOException {
    return OrderingInput.read(sample).inSegments(loop, Duration.ofMillis(20), 8);
  }

  private static List<Request> requests(String sample) throws IOException {
    return OrderingInput.read(SAMPLES.resolve(sample)).order(loop).requests();
  }

  /** Pairs each session's queries and writes with its requests, of which there must be as many. */
  private static List<Placed> place(List<Exchange> records, List<Request> requests) {
    var placed = new ArrayList<Placed>();
    for (long session : records.stream().map(it -> it.session).distinct().toList()) {
      List<Exchange> calls =
          records.stream()
              .filter(it -> it.session == session && it.type == Exchange.Type.STATEMENT)
              .filter(it -> usesRows(it.statement))
              .toList();
      int[] places =
          ofSession(requests, session, 0)
              .filter(i -> requests.get(i).kind() != Request.Kind.AUXILIARY)
              .filter(i -> usesRows(requests.get(i).call().statement()))
              .toArray();
      assertThat(places).hasSameSizeAs(calls);
      IntStream.range(0, places.length)
          .forEach(i -> placed.add(new Placed(calls.get(i), places[i])));
    }
    return placed;
  }

  private static boolean usesRows(Statement statement) {
    return statement.text().matches("(SELECT|INSERT|UPDATE|DELETE|WITH) .*");
  }

  private static IntStream ofSession(List<Request> requests, long session, int from) {
    return IntStream.range(from, requests.size()).filter(i -> requests.get(i).session() == session);
  }

  private static int endOfTransaction(List<Request> requests, int place) {
    return ofSession(requests, requests.get(place).session(), place)
        .filter(i -> requests.get(i).closes())
        .findFirst()
        .orElseThrow();
  }

  private static boolean commits(Request end) {
    return end.kind() == Request.Kind.COMMIT && !end.outcome().failed();
  }

  private static int last(List<String> lines, String pattern) {
    return IntStream.range(0, lines.size())
        .filter(i -> lines.get(i).matches(pattern))
        .max()
        .orElseThrow();
  }

  private static Directions.Action action(Request request) {
    return Directions.decode(request.call().context()).action;
  }
}
