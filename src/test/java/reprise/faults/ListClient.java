package reprise.faults;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import reprise.faults.SqlConnection.Reply;
import reprise.faults.check.Fact;
import reprise.faults.check.Fact.End;
import reprise.faults.check.Lists;
import reprise.model.Done;
import reprise.runtime.Env;
import reprise.runtime.Futures;
import reprise.runtime.Node;

/**
 * A SQL client that reads and appends to contended lists, and records each transaction. It works on
 * a few slots at a time and moves on when a list is long, so rows stay small and new ones appear.
 */
public final class ListClient {
  public static final String SCHEMA = "create table lists (k bigint primary key, v text)";
  public static final String ALL_ROWS = "select k, v from lists order by k";
  public static final String TOO_OLD = "72000";

  private static final String APPEND =
      "insert into lists values ($1, $2) on conflict (k) do update set v = lists.v || excluded.v"
          + " returning k, v";
  private static final String LOOKUP = "select k, v from lists where k = $1 and v <> $2";
  private static final String RANGE =
      "select k, v from lists where k between $1 and $3 and v <> $2 order by k";
  private static final String SCAN = RANGE.replace("k between", "k + 0 between");

  /** Slots this far apart fall on different shards. */
  private static final int KEYS_PER_SLOT = 100;

  private static final int LONG_LIST = 12;
  private static final Set<String> NO_EFFECT = Set.of("57014", "58000", "40P01", TOO_OLD);

  private final Env env;
  private final String name;
  private final Load load;
  private final Observer observer;
  private final SplittableRandom random;
  private SqlConnection wire;
  private int connections;
  private long tags;
  private long firstSlot;

  /**
   * @param slots how many rows are in use at a time
   * @param pause the mean time between two statements
   * @param patience how long to wait for an answer before dropping the connection
   * @param scans whether some reads scan the whole table, which is slow once it is large
   */
  public record Load(
      List<Node> gateways,
      SqlConnection.Dialer dialer,
      int slots,
      Duration pause,
      Duration patience,
      boolean scans) {}

  /** {@code name} is unique over all machines, of letters, digits and dashes. */
  public ListClient(Env env, String name, Load load, Observer observer) {
    this.env = env;
    this.name = name;
    this.load = load;
    this.observer = observer;
    random = new SplittableRandom(env.random().nextLong());
  }

  public CompletableFuture<Done> run(BooleanSupplier running) {
    return Futures.repeat(
            () ->
                (wire == null || wire.isClosed() ? connect() : new Exchange().run())
                    .thenApply(_ -> running.getAsBoolean()))
        .whenComplete((_, _) -> disconnect());
  }

  private CompletableFuture<?> connect() {
    Node gateway = load.gateways.get(random.nextInt(load.gateways.size()));
    connections++;
    wire = null;
    var opened = new CompletableFuture<SqlConnection>();
    env.schedule(load.patience, () -> opened.complete(null));
    load.dialer
        .dial(gateway)
        .whenComplete(
            (client, _) -> {
              if (!opened.complete(client) && client != null) {
                client.close();
              }
            });
    return opened.thenCompose(
        client -> {
          wire = client;
          return client == null ? Futures.sleep(env, Duration.ofMillis(200)) : Futures.done();
        });
  }

  private void disconnect() {
    if (wire != null) {
      wire.close();
      wire = null;
    }
  }

  /** Completes with null if no whole answer comes. */
  private CompletableFuture<Reply> await(CompletableFuture<Reply> call) {
    var answer = new CompletableFuture<Reply>();
    Env.Timer timeout = env.schedule(load.patience, () -> answer.complete(null));
    call.thenAccept(answer::complete);
    return answer.whenComplete(
        (reply, _) -> {
          timeout.cancel();
          if (reply == null) {
            disconnect();
          }
        });
  }

  private CompletableFuture<Done> pause() {
    long mean = load.pause.toNanos() * (random.nextInt(50) == 0 ? 20 : 1);
    return Futures.sleep(env, Duration.ofNanos(random.nextLong(2 * mean + 1)));
  }

  private long answered(Reply reply) {
    return reply == null ? Fact.NEVER : observer.now();
  }

  private static End endOf(Reply reply, End ifNoError) {
    if (reply == null) {
      return End.UNKNOWN;
    }
    return switch (reply.sqlState()) {
      case "" -> ifNoError;
      case "40001" -> End.LOST_CONFLICT;
      default -> NO_EFFECT.contains(reply.sqlState()) ? End.FAILED : End.UNKNOWN;
    };
  }

  /** One transaction. */
  private final class Exchange {
    private final String connection = name + "/" + connections;
    private final List<Fact.Statement> statements = new ArrayList<>();
    private final boolean autocommit = random.nextInt(5) < 2;
    private final int length = random.nextInt(1, 5);
    private final boolean writes = random.nextInt(4) > 0;
    private Reply last;

    CompletableFuture<?> run() {
      if (autocommit) {
        return statement()
            .thenAccept(
                _ -> record(endOf(last, End.COMMITTED), statements.getFirst().sent(), last));
      }
      return await(wire.query("begin isolation level repeatable read"))
          .thenCompose(
              begun ->
                  begun == null
                      ? Futures.done()
                      : Futures.repeat(
                              () -> statement().thenApply(ok -> ok && statements.size() < length))
                          .thenCompose(_ -> pause())
                          .thenCompose(_ -> end()));
    }

    private CompletableFuture<Done> end() {
      long sent = observer.now();
      if (last == null || random.nextInt(40) == 0) {
        disconnect();
        record(End.FAILED, sent, null);
        return Futures.done();
      }
      boolean commit = last.sqlState().isEmpty() && random.nextInt(12) > 0;
      return await(wire.query(commit ? "commit" : "rollback"))
          .thenApply(
              reply -> {
                End rolledBack = last.sqlState().isEmpty() ? End.ROLLED_BACK : End.FAILED;
                record(commit ? endOf(reply, End.COMMITTED) : rolledBack, sent, reply);
                return Done.DONE;
              });
    }

    private void record(End end, long sent, Reply reply) {
      observer.record(
          new Fact.Transaction(connection, autocommit, statements, end, sent, answered(reply)));
    }

    /** Completes with whether it succeeded. */
    private CompletableFuture<Boolean> statement() {
      boolean append = writes && random.nextBoolean();
      boolean range = !append && random.nextInt(3) == 0;
      String shape = append ? APPEND : LOOKUP;
      if (range) {
        shape = load.scans && random.nextInt(5) == 0 ? SCAN : RANGE;
      }
      long low = (firstSlot + random.nextInt(load.slots)) * KEYS_PER_SLOT;
      long high = range ? low + random.nextInt(1, 4 * KEYS_PER_SLOT) : low;
      String tag = "#" + name + "." + ++tags + ";";
      String chosen = shape;
      return pause().thenCompose(_ -> send(chosen, low, tag, high));
    }

    private CompletableFuture<Boolean> send(String shape, long low, String tag, long high) {
      String sql =
          shape.replace("$1", "" + low).replace("$2", "'" + tag + "'").replace("$3", "" + high);
      Object[] arguments = low == high ? new Object[] {low, tag} : new Object[] {low, tag, high};
      long sent = observer.now();
      return await(random.nextBoolean() ? wire.query(sql) : wire.prepared(shape, arguments))
          .thenCompose(
              reply -> {
                last = reply;
                List<String> rows = reply == null ? List.of() : reply.rows();
                String state = reply == null ? "" : reply.sqlState();
                boolean lostAtCommit = autocommit && state.equals("40001") && !rows.isEmpty();
                statements.add(
                    new Fact.Statement(
                        tag,
                        shape.equals(APPEND),
                        low,
                        high,
                        sql.replace("'", ""),
                        sent,
                        answered(reply),
                        lostAtCommit ? "" : state,
                        rows));
                moveOn(rows);
                return completedFuture(reply != null && state.isEmpty());
              });
    }

    private void moveOn(List<String> rows) {
      Lists.byKey(rows)
          .forEach(
              (key, list) -> {
                if (list.size() >= LONG_LIST) {
                  firstSlot = Math.max(firstSlot + 1, key / KEYS_PER_SLOT - load.slots / 2);
                }
              });
    }
  }
}
