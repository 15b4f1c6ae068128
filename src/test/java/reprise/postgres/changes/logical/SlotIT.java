package reprise.postgres.changes.logical;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static reprise.harness.LocalCluster.awaitUntil;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import reprise.harness.Running;
import reprise.host.Credentials;
import reprise.host.Host;
import reprise.host.PostgresServer;
import reprise.model.Done;
import reprise.pgwire.Wire;
import reprise.postgres.connection.Database;
import reprise.postgres.connection.Login;
import reprise.postgres.connection.OffLoop;
import reprise.postgres.connection.ServerUrl;
import reprise.postgres.raw.Snapshot;
import reprise.runtime.Cluster;
import reprise.vault.MemoryVault;

/** Records row changes from a real server, with no cluster. */
class SlotIT {
  private static PostgresServer server;
  private static ServerUrl url;
  private static Database admin;
  private static Host host;
  private static OffLoop loop;

  private final MemoryVault vault = new MemoryVault();
  private final String folder = "capture/c/%016x".formatted(ThreadLocalRandom.current().nextLong());

  @BeforeAll
  static void start(@TempDir Path scratch) {
    String newer = System.getenv("REPRISE_NEWER_POSTGRES");
    server =
        PostgresServer.start(
            newer == null ? PostgresServer.installedBin() : Path.of(newer),
            "fsync = off",
            "wal_level = logical",
            "max_wal_senders = 3",
            "logical_decoding_work_mem = 1MB",
            "max_slot_wal_keep_size = 32MB");
    url = ServerUrl.parse(server.url());
    admin = new Database(url);
    admin.execute("CREATE TABLE public.t (id int PRIMARY KEY, v int)");
    host =
        new Host(
            scratch,
            new Credentials("secret", new Cluster("test", scratch, List.of(), "", Map.of()), null),
            Duration.ZERO);
    loop = new OffLoop(host.startLoop("slot"));
  }

  @AfterAll
  static void stop() {
    host.close();
    admin.close();
    server.close();
  }

  @AfterEach
  void noSlotIsLeft() {
    configure("RESET ALL");
    awaitUntil("the slot is gone", () -> admin.rows("TABLE pg_replication_slots").isEmpty());
    awaitUntil("the senders are gone", () -> admin.rows("TABLE pg_stat_replication").isEmpty());
    admin.execute("DELETE FROM public.t");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theChangesGiveTheStateUnderAnySnapshot(boolean sendersEnd) {
    Slot slot = begin();
    Snapshot first = snapshot(admin);
    List<CompletableFuture<Void>> writers =
        Stream.generate(() -> CompletableFuture.runAsync(SlotIT::write, Thread::startVirtualThread))
            .limit(6)
            .toList();
    var cuts = new LinkedHashMap<Snapshot, Map<String, String>>();
    for (boolean last = false; !last; ) {
      last = writers.stream().allMatch(CompletableFuture::isDone);
      admin.execute("BEGIN ISOLATION LEVEL REPEATABLE READ");
      cuts.put(
          snapshot(admin),
          admin.rows("TABLE public.t").stream()
              .collect(Collectors.toMap(List::getFirst, List::getLast)));
      admin.execute("COMMIT; SELECT pg_sleep(0.01)");
      if (sendersEnd && (last || cuts.size() == 2 || cuts.size() == 20)) {
        replaceSender();
      }
    }
    writers.forEach(CompletableFuture::join);
    RowLog log = seal(slot);
    assertThat(log.commits(first).toLongArray()).doesNotHaveDuplicates();
    cuts.forEach(
        (cut, expected) -> {
          var rows = new HashMap<String, String>();
          log.between(
              first,
              cut,
              (_, change) -> {
                rows.remove(log.keys.before(change).get("id"));
                if (change.kind() != RowChange.Kind.DELETE) {
                  rows.put(change.after().get("id"), change.after().get("v"));
                }
              });
          assertThat(rows).isEqualTo(expected);
        });
  }

  private static void replaceSender() {
    String streaming = "SELECT pid FROM pg_stat_replication WHERE state <> 'startup'";
    List<String> old = admin.column(streaming);
    admin.execute("SELECT pg_terminate_backend(pid) FROM pg_stat_replication");
    awaitUntil("another sender streams", () -> !old.containsAll(admin.column(streaming)));
  }

  @Test
  void aTransactionThatWasCutOffComesOnceAndWhole() {
    Slot slot = begin();
    Snapshot first = snapshot(admin);
    admin.execute("INSERT INTO public.t VALUES (1, 1)");
    awaitBookmark();
    whileTheSenderIsBlocked(
        () -> admin.execute("SELECT pg_terminate_backend(pid) FROM pg_stat_replication"));
    Snapshot last = snapshot(admin);
    var tables = new ArrayList<String>();
    seal(slot).between(first, last, (_, change) -> tables.add(change.table()));
    assertThat(slot.sealed.join().takeovers()).isNotEmpty();
    assertThat(tables).hasSize(521).containsOnlyOnce("public.t");
  }

  @Test
  void anotherGatewayReadsOnForOneThatStandsStill() {
    var still = new OffLoop(host.startLoop("still"));
    Slot reader = begin(gateway(still, Slot.FOR_A_REPLY));
    Slot other = gateway(loop, Duration.ofSeconds(30)).standBy();
    Snapshot first = snapshot(admin);
    admin.execute("INSERT INTO public.t VALUES (1, 1)");
    var resumed = new CompletableFuture<Done>();
    still.env().execute(resumed::join);
    admin.execute("INSERT INTO public.t VALUES (2, 2)");
    Snapshot last = snapshot(admin);
    RowLog log = seal(other);
    resumed.complete(Done.DONE);
    assertThat(reader.sealed.join()).isEqualTo(other.sealed.join());
    var ids = new ArrayList<String>();
    log.between(first, last, (_, change) -> ids.add(change.after().get("id")));
    assertThat(ids).containsExactly("1", "2");
  }

  @Test
  void theSpareFollowsTheSlot() {
    Slot slot = begin();
    long start = admin.currentLsn();
    awaitUntil(
        "no slot holds that log",
        () -> {
          admin.execute("SELECT pg_current_xact_id(), pg_sleep(0.2)");
          admin.execute("CHECKPOINT");
          return admin.number("SELECT min(restart_lsn) - '0/0' FROM pg_replication_slots") > start;
        });
    replaceSender();
    seal(slot);
  }

  private static void awaitBookmark() {
    long end = admin.number("SELECT pg_current_wal_lsn() - '0/0'");
    awaitUntil(
        "the stream has passed it",
        () ->
            admin.number("SELECT max(confirmed_flush_lsn) - '0/0' FROM pg_replication_slots")
                >= end);
  }

  private static void write() {
    try (var database = new Database(url)) {
      for (int i = 0; i < 300; i++) {
        database.execute(
            """
            BEGIN; INSERT INTO public.t VALUES (%d, 1) ON CONFLICT (id) DO UPDATE SET v = t.v + 1;
            SAVEPOINT s; DELETE FROM public.t WHERE id = %1$d; %s %s
            """
                .formatted(
                    ThreadLocalRandom.current().nextInt(20),
                    i % 5 == 0 ? "" : "ROLLBACK TO s;",
                    i % 7 == 0 ? "ROLLBACK" : "COMMIT"));
      }
    }
  }

  @Test
  void oddNamesAndValuesAndLargeTransactionsComeWhole() {
    String table = "public.\"a: \"\"b\"";
    admin.execute(
        "CREATE TABLE %s (\"k[ ]:\" text PRIMARY KEY, b bool, bits bit(2), a int[], n numeric, big text)"
            .formatted(table));
    admin.execute("ALTER TABLE %s ALTER big SET STORAGE EXTERNAL".formatted(table));
    Slot slot = begin();
    Snapshot first = snapshot(admin);
    admin.execute(
        """
        INSERT INTO %s VALUES (E'it''s \\\\ é\\n new-tuple: null', true, '01', '{1,2}', NULL, repeat('x', 9000));
        SELECT pg_logical_emit_message(false, 'p', 'COMMIT 1');
        UPDATE %1$s SET "k[ ]:" = 'null', n = -1.50;
        INSERT INTO public.t SELECT i, i FROM generate_series(1, 50000) i
        """
            .formatted(table));
    Snapshot last = snapshot(admin);
    RowLog log = seal(slot);
    var changes = new ArrayList<RowChange>();
    log.between(first, last, (_, change) -> changes.add(change));
    assertThat(changes).hasSize(50_002);
    assertThat(changes.getFirst().after()).containsEntry("n", null);
    RowChange update = changes.get(1);
    assertThat(update.table()).isEqualTo(table);
    assertThat(log.keys.before(update)).isEqualTo(Map.of("k[ ]:", "it's \\ é\n new-tuple: null"));
    assertThat(update.after())
        .isEqualTo(Map.of("k[ ]:", "null", "b", "t", "bits", "01", "a", "{1,2}", "n", "-1.50"));
  }

  @Test
  void anUnsafeSettingEndsASlotAndPreventsAnother() {
    Slot slot = begin();
    configure("SET synchronous_standby_names = '*'");
    assertThat(slot.sealed.join().lost()).contains("would make commits wait");
    assertThat(slot(Duration.ofSeconds(5)).begun.join()).contains("would make commits wait");
  }

  @Test
  void whereTheServerSetsNoLimitTheGuardEnforcesItsOwn() {
    configure("SET max_slot_wal_keep_size = -1");
    configure("SET max_wal_size = '32MB'");
    Slot slot = begin();
    var resumed = new CompletableFuture<Done>();
    loop.env().execute(resumed::join);
    try {
      for (int file = 0; file < 10; file++) {
        admin.execute("INSERT INTO public.t VALUES (" + file + ", 0); SELECT pg_switch_wal()");
      }
      awaitUntil("the slot is gone", () -> admin.rows("TABLE pg_replication_slots").isEmpty());
    } finally {
      resumed.complete(Done.DONE);
    }
    assertThat(slot.sealed.join().lost()).contains("held back more than 128 MB");
  }

  /** More often than a reader may try in vain, and on a server that logs nothing meanwhile. */
  @ParameterizedTest
  @ValueSource(strings = {"pg_terminate_backend", "pg_cancel_backend"})
  void theChangesOutliveAWatchdogThatEndsTheSenderAndTheGuardAtOnce(String signal) {
    Slot slot = begin();
    Snapshot first = snapshot(admin);
    admin.execute("INSERT INTO public.t VALUES (1, 1)");
    String busy = "FROM pg_stat_activity WHERE query ~ '^(START_REPLICATION|-- Ends a WAL)'";
    List<String> ended = List.of();
    for (int round = 0; round < (signal.contains("cancel") ? 1 : 7); round++) {
      List<String> earlier = ended;
      awaitUntil(
          "both are back, and the reader has caught up",
          () ->
              admin.column("SELECT pid " + busy).stream()
                          .filter(it -> !earlier.contains(it))
                          .count()
                      == 2
                  && hasSecondSpare());
      ended = admin.column("SELECT pid, " + signal + "(pid) " + busy);
    }
    admin.execute("INSERT INTO public.t VALUES (2, 2)");
    Snapshot last = snapshot(admin);
    var ids = new ArrayList<String>();
    seal(slot).between(first, last, (_, change) -> ids.add(change.after().get("id")));
    assertThat(ids).containsExactly("1", "2");
  }

  /** Whether the present reader has seen to it. */
  private static boolean hasSecondSpare() {
    return !admin
        .rows(
            "SELECT FROM pg_stat_activity WHERE application_name ~ ' spare$' AND query_start >"
                + " (SELECT max(backend_start) + '1 s' FROM pg_stat_replication)")
        .isEmpty();
  }

  @Test
  void aGuardThatTakesAnothersPlaceKeepsItsCountAndItsLimit() {
    Slot slot = begin();
    admin.execute("CREATE TABLE public.batch (n int)");
    while (admin.number("SELECT sum(spill_bytes) FROM pg_stat_replication_slots") < 40 << 20) {
      admin.copyIn("COPY public.batch FROM STDIN", narrowRows(60_000));
      awaitBookmark();
    }
    String guards = "FROM pg_stat_activity WHERE application_name ~ ' guard [0-9]+$'";
    List<String> ended = admin.column("SELECT pid, pg_terminate_backend(pid) " + guards);
    assertThat(ended).hasSize(1);
    awaitUntil(
        "another guard runs", () -> !ended.containsAll(admin.column("SELECT pid " + guards)));
    admin.execute("INSERT INTO public.t VALUES (1, 1)");
    awaitBookmark();
    assertThat(slot.sealed).isNotDone();
    try (var writer = new Database(url)) {
      writer.execute("BEGIN");
      writer.copyIn("COPY public.batch FROM STDIN", narrowRows(1_000_000));
      awaitUntil("the slot is given up", slot.sealed::isDone);
    }
    assertThat(slot.sealed.join().lost()).contains("spilled more than 32 MB");
  }

  /** A reload may make the reader a standby just before any of its reports. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theReaderReportsNoCommitThatStillWaitsForAStandby(boolean inAnotherDatabase) {
    Slot slot = begin();
    configure("SET synchronous_standby_names = 'absent'");
    String waiting = "SELECT pid FROM pg_stat_activity WHERE wait_event = 'SyncRep'";
    try (var payer = new Database(inAnotherDatabase ? url.withDatabase("template1") : url)) {
      payer.execute("SET synchronous_commit = on");
      awaitUntil(
          "commits wait for the standby",
          () -> payer.text("SHOW synchronous_standby_names").equals("absent"));
      var paid = new CompletableFuture<Done>();
      var over = new AtomicBoolean();
      // Commits begin to wait only once the checkpointer has the setting too.
      Thread.startVirtualThread(
          () -> {
            while (!over.get()) {
              payer.execute("SELECT pg_logical_emit_message(true, 'payment', '')");
            }
            paid.complete(Done.DONE);
          });
      awaitUntil("a commit waits", () -> !admin.rows(waiting).isEmpty());
      long end = admin.number("SELECT pg_current_wal_flush_lsn() - '0/0'");
      over.set(true);
      // Each round lets the reader store a later bookmark, and look at the server.
      for (int round = 0; round < 3; round++) {
        long next =
            admin.number(
                "SELECT pg_logical_emit_message(true, 'round', set_config('synchronous_commit',"
                    + " 'local', true)) - '0/0'");
        awaitUntil(
            "the reader has stored it",
            () -> Bookmark.latest(loop, vault, folder).position() >= next);
      }
      assertThat(admin.number("SELECT max(confirmed_flush_lsn) - '0/0' FROM pg_replication_slots"))
          .isLessThan(end);
      admin.execute("SELECT pg_cancel_backend(pid) FROM (" + waiting + ") AS waiter");
      paid.join();
    }
    awaitBookmark();
    configure("RESET synchronous_standby_names");
    seal(slot);
  }

  @Test
  void aWriterThatStaysOpenNeverHoldsBackMuchLog() {
    Slot slot = begin();
    try (var writer = new Database(url)) {
      writer.execute("BEGIN; INSERT INTO public.t VALUES (0, 0)");
      for (int file = 1; file < 5; file++) {
        admin.execute("INSERT INTO public.t VALUES (" + file + ", 0); SELECT pg_switch_wal()");
      }
      assertThat(slot.sealed.join().lost()).contains("held back more than 32 MB");
      assertThat(slot(Duration.ofSeconds(1)).begun.join()).contains("stayed open");
      awaitUntil("the slot is gone", () -> admin.rows("TABLE pg_replication_slots").isEmpty());
    }
  }

  @Test
  void theServerFreesItselfOfAGatewayThatStandsStill() {
    Slot slot = begin();
    whileTheSenderIsBlocked(
        () -> {
          for (int file = 1; file < 5; file++) {
            admin.execute("INSERT INTO public.t VALUES (-" + file + ", 0); SELECT pg_switch_wal()");
          }
          admin.execute("SET statement_timeout = '2min'; CHECKPOINT; RESET statement_timeout");
          awaitUntil("the slot is gone", () -> admin.rows("TABLE pg_replication_slots").isEmpty());
        });
    assertThat(slot.sealed.join().lost()).contains("held back more than 32 MB");
  }

  @Test
  void aSenderThatBlocksOnItsLastMessageEndsWithoutTheGuard() {
    begin();
    whileTheSenderIsBlocked(
        () -> {
          admin.rows(
              "SELECT pg_terminate_backend(pid) FROM pg_stat_activity"
                  + " WHERE starts_with(application_name, ?)",
              ServerUrl.applicationOf(folder));
          awaitSender("ClientWrite");
          awaitUntil("the slot is gone", () -> admin.rows("TABLE pg_replication_slots").isEmpty());
        });
  }

  /** Stalls the stream's loop, and fills the sockets with rows that take little log. */
  private static void whileTheSenderIsBlocked(Runnable work) {
    var resumed = new CompletableFuture<Done>();
    loop.env().execute(resumed::join);
    try {
      admin.execute(
          "CREATE TABLE public.wide (v text);"
              + " INSERT INTO public.wide SELECT repeat('x', 100000) FROM generate_series(1, 500)");
      awaitSender("WalSenderWriteData");
      // Each commit wakes the sender, which then fills what room the kernel has left.
      for (int i = 0; i < 20; i++) {
        admin.execute("INSERT INTO public.wide SELECT pg_sleep(0.1)::text");
      }
      work.run();
    } finally {
      resumed.complete(Done.DONE);
      admin.execute("DROP TABLE public.wide");
    }
  }

  private static void awaitSender(String event) {
    String waits =
        "SELECT FROM pg_stat_activity WHERE backend_type = 'walsender' AND wait_event = ?";
    awaitUntil("the sender waits in " + event, () -> !admin.rows(waits, event).isEmpty());
  }

  @Test
  void spillFilesAreLimitedLikeTheLog() {
    Slot slot = begin();
    try (var writer = new Database(url)) {
      writer.execute("BEGIN; CREATE TABLE public.narrow (n int)");
      writer.copyIn("COPY public.narrow FROM STDIN", narrowRows(1_000_000));
      awaitUntil("the slot is given up", slot.sealed::isDone);
    }
    assertThat(slot.sealed.join().lost()).contains("spilled more than 32 MB");
  }

  @Test
  void spillFilesThatAreGoneDoNotCount() {
    admin.execute("CREATE TABLE public.loaded (n int)");
    Slot slot = begin();
    while (admin.number("SELECT sum(spill_bytes) FROM pg_stat_replication_slots") < 40 << 20) {
      admin.copyIn("COPY public.loaded FROM STDIN", narrowRows(60_000));
      awaitBookmark();
    }
    seal(slot);
  }

  private static Stream<byte[]> narrowRows(int count) {
    return Stream.of("1\n".repeat(count).getBytes(US_ASCII));
  }

  @Test
  void aBackupAlwaysHasItsTwoSenders(@TempDir Path scratch) throws Exception {
    Slot slot = begin();
    var backup = new HashMap<>(url.environment());
    backup.remove("PGAPPNAME");
    new Running(
            List.of(server.bin() + "/pg_basebackup", "-NFt", "-cfast", "-Dbackup"), scratch, backup)
        .await()
        .expect(0);
    assertThat(slot.sealed).isNotDone();
    Wire standby =
        loop.call(
                () -> new Login(loop.env(), url).open(url.database(), Map.of("replication", "on")))
            .wire();
    try {
      awaitUntil("the slot gives way", slot.sealed::isDone);
      assertThat(slot.sealed.join().lost()).contains("max_wal_senders for a backup");
      assertThat(slot(Duration.ofSeconds(5)).begun.join()).contains("max_wal_senders for a backup");
    } finally {
      loop.env().execute(standby::close);
    }
  }

  @Test
  void aBrokenStreamIsNeverSealedAsWhole() {
    Slot slot = begin();
    admin.execute("SELECT pg_terminate_backend(active_pid) FROM pg_replication_slots");
    admin.execute("INSERT INTO public.t VALUES (1, 1)");
    slot.seal();
    assertThat(slot.sealed.join().lost()).contains("terminating connection");
  }

  @Test
  void theSlotEndsWithItsCapture() {
    Slot slot = begin();
    loop.call(() -> vault.delete(folder));
    assertThat(slot.sealed.join().lost()).contains("the capture has ended");
  }

  private Slot begin() {
    return begin(gateway(loop, Duration.ofSeconds(30)));
  }

  private Slot begin(Slot gateway) {
    loop.put(vault, folder, "beat/live", new byte[0]);
    loop.env().execute(() -> beat(0));
    Slot slot = gateway.make(Duration.ofSeconds(30));
    assertThat(slot.begun.join()).isEmpty();
    return slot;
  }

  /** As a command does while it starts the capture. */
  private void beat(int number) {
    if (!vault.keys(folder, "").join().isEmpty()) {
      vault.put(folder, "beat/live" + number, new byte[0]);
      loop.env().schedule(Duration.ofSeconds(1), () -> beat(number + 1));
    }
  }

  private Slot slot(Duration patience) {
    return gateway(loop, Duration.ofSeconds(30)).make(patience);
  }

  private Slot gateway(OffLoop stream, Duration forAReply) {
    return new Slot(
        loop.env(),
        stream.env(),
        url,
        vault,
        folder,
        new SuspectCommitFinder(_ -> {}),
        () -> CompletableFuture.completedFuture(false),
        forAReply);
  }

  private RowLog seal(Slot slot) {
    slot.seal();
    RowLog.Seal seal = slot.sealed.join();
    assertThat(seal.lost()).isEmpty();
    loop.put(vault, folder, RowLog.SEAL, RowLog.Seal.CODEC.encode(seal));
    return RowLog.open(loop, vault, folder).orElseThrow();
  }

  private static Snapshot snapshot(Database database) {
    return Snapshot.parse(database.text("SELECT pg_current_snapshot()"), 0);
  }

  private static void configure(String change) {
    admin.execute("ALTER SYSTEM " + change);
    admin.execute("SELECT pg_reload_conf(), pg_sleep(0.1)");
  }
}
