package reprise.postgres.order.session;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reprise.model.Failure;
import reprise.postgres.analysis.generated.SurvivingRows;
import reprise.postgres.analysis.walk.Schema;
import reprise.postgres.order.model.Action;
import reprise.postgres.order.model.CapturedSession;
import reprise.postgres.order.model.CapturedTransaction;
import reprise.postgres.raw.Exchange;
import reprise.postgres.raw.SessionState;
import reprise.postgres.raw.Snapshot;

/**
 * Turns one gateway's records into whole transactions. That needs nothing of other sessions, so the
 * sessions are shared out among threads, which changes neither the result nor its order.
 */
public final class Intake {
  private static final int SHARES = 256;

  /** A record from outside a session's transactions, or one that ends a transaction. */
  public static final class Arrival {
    public final CapturedSession client;
    public final Exchange.Type type;
    public final long time;

    /** For a session's end, the earliest that it can have come. */
    public final long earliest;

    public final @Nullable CapturedTransaction transaction;

    /** The statements of that. */
    public final Action[] actions;

    /** The record, if it is of a statement that was only prepared. */
    public final @Nullable Exchange prepared;

    /** The record, if it is a tick of a replica's clock. Its session then stands for its stream. */
    public final @Nullable Exchange tick;

    /** Whether the session connects at the capture's start, ahead of this. */
    public final boolean joins;

    /** Whether its session has taken an advisory lock by now. */
    public boolean mayHoldAdvisoryLocks() {
      return client.totals.advisoryLocks;
    }

    private Arrival(
        CapturedSession client,
        Exchange record,
        @Nullable CapturedTransaction transaction,
        boolean joins) {
      this.client = client;
      this.transaction = transaction;
      actions = transaction == null ? new Action[0] : transaction.actions.toArray(Action[]::new);
      this.joins = joins;
      type = record.type;
      time = record.start;
      earliest = record.isCutOff() ? time : record.closing;
      tick = record.isHeartbeat() ? record : null;
      prepared = type == Exchange.Type.PREPARED ? record : null;
    }
  }

  private final Schema schema;
  private final long captureStart;
  private final EarlyTransactions earlyTransactions;
  private final ReplicaRecords replicaRecords;
  private final CapturedSession ofTicks =
      new CapturedSession(
          Exchange.REPLICA_SESSION, new SessionState("", Map.of(), Map.of(), List.of(), false));
  private final List<Long2ObjectMap<OpenSession>> shares =
      Stream.<Long2ObjectMap<OpenSession>>generate(Long2ObjectOpenHashMap::new)
          .limit(SHARES)
          .toList();

  /** {@code first} is the capture's first snapshot. */
  public Intake(Schema schema, Snapshot first) {
    earlyTransactions = new EarlyTransactions(schema, first);
    replicaRecords = new ReplicaRecords(schema, first);
    this.schema = schema;
    captureStart = first.clock();
  }

  /** Takes the stream's next records. One call must end before the next begins. */
  public List<Arrival> take(List<Exchange> records, SurvivingRows survivors) {
    // Each share's records form a chain, from its first to -1.
    var firsts = new int[SHARES];
    var nexts = new int[records.size()];
    Arrays.fill(firsts, -1);
    for (int i = nexts.length - 1; i >= 0; i--) {
      int share = Math.floorMod(HashCommon.mix(records.get(i).session), SHARES);
      nexts[i] = firsts[share];
      firsts[share] = i;
    }
    @Nullable Arrival[] arrivals = new Arrival[records.size()];
    IntStream.range(0, SHARES)
        .parallel()
        .forEach(
            share -> {
              for (int i = firsts[share]; i >= 0; i = nexts[i]) {
                arrivals[i] = take(records.get(i), shares.get(share), survivors);
              }
            });
    return Arrays.stream(arrivals).filter(Objects::nonNull).toList();
  }

  /** Ends the sessions that the stream leaves open. */
  public List<Arrival> finish(SurvivingRows survivors) {
    return take(
        shares.stream()
            .flatMapToLong(clients -> clients.keySet().longStream())
            .sorted()
            .mapToObj(Exchange::cutOff)
            .toList(),
        survivors);
  }

  private @Nullable Arrival take(
      Exchange record, Long2ObjectMap<OpenSession> clients, SurvivingRows survivors) {
    if (record.isHeartbeat()) {
      return record.isTick() ? new Arrival(ofTicks, record, null, false) : null;
    }
    if (record.isOnAReplica()) {
      replicaRecords.restate(record);
    }
    if (record.type == Exchange.Type.HELLO) {
      SessionState state =
          SessionState.CODEC.decode(Objects.requireNonNull(record.arguments.getFirst()));
      var session =
          new OpenSession(
              record.session,
              record.isOnAReplica() ? ReplicaRecords.forReplay(state) : state,
              captureStart);
      clients.put(record.session, session);
      session.arrived = !EarlyTransactions.hasSession(record.session);
      return session.arrived ? new Arrival(session.client, record, null, false) : null;
    }
    OpenSession session = clients.get(record.session);
    if (session == null) {
      // The session was lost before it had answered at all. What it committed is a bypass commit.
      if (record.type == Exchange.Type.GOODBYE
          || record.type == Exchange.Type.STILL_OPEN
          || record.outcome.failed()) {
        return null;
      }
      throw Failure.refused("the state of a session that was open at the start is not recorded");
    }
    CapturedSession client = session.client;
    if (record.is(Exchange.Flag.LEFT_OPEN)) {
      // It goes ahead of its transaction, since nothing of the session may come after that.
      return session.arrived ? new Arrival(client, record, null, false) : null;
    }
    if (record.type == Exchange.Type.STILL_OPEN) {
      if (record.isOnAReplica() && !replicaRecords.sift(session)) {
        return null;
      }
      CapturedTransaction part = Assembler.assemblePart(schema, survivors, session);
      return part == null ? null : arrival(client, record, part, false);
    }
    client.totals.meter.follow(record);
    if (record.type == Exchange.Type.PREPARED) {
      boolean due = session.arrived && session.pending.isEmpty() && session.head == null;
      return due ? new Arrival(client, record, null, false) : null;
    }
    if (record.type == Exchange.Type.GOODBYE) {
      clients.remove(client.id);
    } else {
      session.pending.add(record);
      if (record.isAmidTransaction()) {
        return null;
      }
    }
    if (record.isOnAReplica()
        && !replicaRecords.sift(session)
        && record.type != Exchange.Type.GOODBYE) {
      return null;
    }
    if (EarlyTransactions.hasSession(client.id)
        && !earlyTransactions.keeps(session)
        && !session.arrived) {
      return null;
    }
    boolean joins = !session.arrived;
    session.arrived = true;
    boolean ended = record.type == Exchange.Type.GOODBYE && !record.isCutOff();
    session.endedUnheard = ended && !record.isOnAReplica() && record.isLateGoodbye();
    return arrival(client, record, Assembler.assemble(schema, survivors, session, ended), joins);
  }

  private static Arrival arrival(
      CapturedSession client,
      Exchange record,
      @Nullable CapturedTransaction transaction,
      boolean joins) {
    if (transaction != null) {
      for (Action action : transaction.actions) {
        client.totals.meter.noteSettings(action.footprint.effects, action.call);
        if (action.footprint.effects.takesAdvisoryLocks()) {
          client.totals.lockCalls.note(action);
        }
      }
    }
    return new Arrival(client, record, transaction, joins);
  }
}
