package reprise.store.cluster;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import reprise.model.ByteReader;
import reprise.model.ByteWriter;
import reprise.model.Codec;
import reprise.model.Done;
import reprise.runtime.Lineage;
import reprise.runtime.Method;
import reprise.store.kv.CommitResult;
import reprise.store.kv.KvCodecs;
import reprise.store.kv.LogRecord;
import reprise.store.kv.RestoreTry;
import reprise.store.kv.RowPack;
import reprise.store.kv.StoreAdmin.ClosedWindow;
import reprise.store.kv.StoreSnapshot;
import reprise.store.kv.Ticket;
import reprise.store.kv.Window;
import reprise.store.kv.WriteSet;

/** What clients ask of the sequencer. A voter that is not the sequencer answers "unreachable". */
final class SequencerCalls {
  private static final Codec<StoreSnapshot> SNAPSHOT_CODEC =
      new Codec<>(SequencerCalls::writeSnapshot, SequencerCalls::readSnapshot);

  private static final Codec<CommitResult> RESULT =
      new Codec<>(
          (it, out) -> writeWindow(it.window(), out.bool(it.committed()).varint(it.timestamp())),
          in -> new CommitResult(in.bool(), in.varint(), readWindow(in)));

  private static final Codec<Begin> BEGIN =
      new Codec<>(
          (it, out) -> out.int64(it.client).string(it.incarnation),
          in -> new Begin(in.int64(), in.string()));

  private static final Codec<LogRecord.Committed> COMMITTED =
      new Codec<>(
          (it, out) -> out.varint(it.timestamp()).value(it.writes(), KvCodecs.WRITES),
          in ->
              new LogRecord.Committed(
                  in.varint(), 0, LogRecord.NO_TICKET, in.value(KvCodecs.WRITES)));

  static final Method<Begin, StoreSnapshot> SNAPSHOT =
      Method.of("store.snapshot", BEGIN, SNAPSHOT_CODEC);

  /** A snapshot for a client that caches rows. */
  static final Method<Follow, Followed> FOLLOW =
      Method.of(
          "store.follow",
          new Codec<>(
              (it, out) -> out.value(it.begin, BEGIN).varint(it.applied),
              in -> new Follow(in.value(BEGIN), in.varint())),
          new Codec<>(
              (it, out) -> out.value(it.snapshot, SNAPSHOT_CODEC).list(it.commits, COMMITTED),
              in -> new Followed(in.value(SNAPSHOT_CODEC), in.list(COMMITTED))));

  static final Method<Commit, CommitResult> COMMIT =
      Method.of(
          "store.commit",
          new Codec<>(
              (it, out) -> {
                out.int64(it.client)
                    .string(it.incarnation)
                    .int64(it.transaction)
                    .varint(it.snapshot);
                out.value(it.writes, KvCodecs.WRITES);
              },
              in ->
                  new Commit(
                      in.int64(), in.string(), in.int64(), in.varint(), in.value(KvCodecs.WRITES))),
          RESULT);

  static final Method<Settle, CommitResult> SETTLE =
      Method.of("store.settle", Codec.json(Settle.class), RESULT);

  /** To every voter. The sequencer answers with the last confirmed timestamp, and others with 0. */
  static final Method<Hold, Long> HOLD =
      Method.of(
          "store.hold",
          new Codec<>(
              (it, out) ->
                  out.int64(it.client).varint(it.oldest).bool(it.gatewayInTouch).varint(it.seen),
              in -> new Hold(in.int64(), in.varint(), in.bool(), in.varint())),
          Codec.LONG);

  static final Method<Reserve, Long> NEXT_VALUES =
      Method.of(
          "store.nextValues",
          new Codec<>(
              (it, out) -> out.string(it.sequence).varint(it.count).varint(it.snapshot),
              in -> new Reserve(in.string(), in.smallVarint(), in.varint())),
          Codec.LONG);

  static final Method<Done, Map<String, Long>> SEQUENCES =
      Method.of("store.sequences", Codec.DONE, KvCodecs.SEQUENCES);

  static final Method<Map<String, Long>, Done> ADVANCE_SEQUENCES =
      Method.of("store.advanceSequences", KvCodecs.SEQUENCES);

  static final Method<Done, String> IDENTITY =
      Method.of("store.identity", Codec.DONE, Codec.STRING);
  static final Method<Done, Lineage> LINEAGE =
      Method.of("store.lineage", Codec.DONE, Codec.json(Lineage.class));
  static final Method<String, StoreSnapshot> OPEN_WINDOW =
      Method.of("store.openWindow", Codec.STRING, SNAPSHOT_CODEC);
  static final Method<Done, String> OPEN_FOLDER =
      Method.of("store.openFolder", Codec.DONE, Codec.STRING);
  static final Method<LargeCommits.Ask, Boolean> ADMIT =
      Method.of(
          "store.admit",
          new Codec<>(
              (it, out) -> out.int64(it.transaction()).varint(it.bytes()).varint(it.rows()),
              in -> new LargeCommits.Ask(in.int64(), in.varint(), in.varint())),
          new Codec<>((it, out) -> out.bool(it), in -> in.bool()));
  static final Method<Done, Long> WRITE_AHEAD =
      Method.of("store.writeAhead", Codec.DONE, Codec.LONG);
  static final Method<String, String> CROWDED =
      Method.of("store.crowded", Codec.STRING, Codec.STRING);
  static final Method<String, ClosedWindow> CLOSE_WINDOW =
      Method.of(
          "store.closeWindow",
          Codec.STRING,
          new Codec<>(
              (it, out) -> {
                writeSnapshot(it.end(), out);
                out.list(it.roster(), Codec.STRING).varint(it.commits());
              },
              in -> new ClosedWindow(readSnapshot(in), in.list(Codec.STRING), in.varint())));
  static final Method<String, Done> UNPIN = Method.of("store.unpin", Codec.STRING);
  static final Method<RestoreTry, Done> RESET = Method.of("store.reset", RestoreTry.CODEC);
  static final Method<Load, Done> LOAD =
      Method.of(
          "store.load",
          new Codec<>(
              (it, out) -> out.bytes(it.rows.stored()).value(it.by, RestoreTry.CODEC),
              in -> new Load(new RowPack(in.bytes()), in.value(RestoreTry.CODEC))));
  static final Method<Attempt, Long> BEGIN_ATTEMPT =
      Method.of(
          "store.beginAttempt",
          new Codec<>(
              (it, out) -> out.string(it.run).bool(it.first).string(it.fault).varint(it.reached),
              in -> new Attempt(in.string(), in.bool(), in.string(), in.varint())),
          Codec.LONG);
  static final Method<Ticket, Long> FORGET_BELOW =
      Method.of(
          "store.forgetBelow",
          new Codec<>(
              (it, out) -> out.varint(it.attempt()).varint(it.position()),
              in -> new Ticket(in.varint(), in.varint())),
          Codec.LONG);
  static final Method<Progress, Done> PROGRESS =
      Method.of(
          "store.progress",
          new Codec<>(
              (it, out) -> out.varint(it.attempt).varint(it.saved).varint(it.judged),
              in -> new Progress(in.varint(), in.varint(), in.varint())));
  static final Method<End, Long> END_RUN =
      Method.of(
          "store.endRun",
          new Codec<>(
              (it, out) -> out.string(it.run()).varint(it.attempt()),
              in -> new End(in.string(), in.varint())),
          Codec.LONG);

  /**
   * To every voter: a commit is on its way that may stall their loops for that many milliseconds.
   */
  static final Method<Long, Done> EXPECT_STALL =
      Method.of("store.expectStall", Codec.LONG, Codec.DONE);

  private SequencerCalls() {}

  record Begin(long client, String incarnation) {}

  /** {@code applied} is the last timestamp that the client's cache has taken. */
  record Follow(Begin begin, long applied) {}

  /** The commits are in order, up to the snapshot. The oldest, or all, may be missing. */
  record Followed(StoreSnapshot snapshot, List<LogRecord.Committed> commits) {}

  record Commit(
      long client, String incarnation, long transaction, long snapshot, WriteSet writes) {}

  /**
   * @param oldest the client has no older snapshot, and will get none
   * @param gatewayInTouch whether the client is a gateway, and has lately heard from this voter
   * @param seen the last timestamp that was confirmed to it, if it is a gateway
   */
  record Hold(long client, long oldest, boolean gatewayInTouch, long seen) {
    /** From a client that has never asked for a snapshot. */
    static final long NOTHING = Long.MAX_VALUE;
  }

  record Progress(long attempt, long saved, long judged) {}

  record End(String run, long attempt) {}

  record Load(RowPack rows, RestoreTry by) {}

  record Settle(String incarnation, long snapshot, long transaction) {}

  record Reserve(String sequence, int count, long snapshot) {}

  record Attempt(String run, boolean first, String fault, long reached) {}

  private static void writeWindow(@Nullable Window window, ByteWriter out) {
    out.bool(window != null);
    if (window != null) {
      out.value(window, KvCodecs.WINDOW).varint(window.ageMicros()).varint(window.seat());
    }
  }

  private static @Nullable Window readWindow(ByteReader in) {
    return in.bool() ? in.value(KvCodecs.WINDOW).asTold(in.varint(), in.smallVarint()) : null;
  }

  private static void writeSnapshot(StoreSnapshot snapshot, ByteWriter out) {
    out.varint(snapshot.timestamp()).signed(snapshot.schemaTimestamp());
    writeWindow(snapshot.window(), out);
  }

  private static StoreSnapshot readSnapshot(ByteReader in) {
    return new StoreSnapshot(in.varint(), in.signed(), readWindow(in));
  }
}
