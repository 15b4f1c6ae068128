package reprise.store.backend;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import reprise.model.Done;
import reprise.pgwire.Frontend;
import reprise.pgwire.WireClient;
import reprise.runtime.Address;
import reprise.runtime.Cluster;
import reprise.runtime.Env;
import reprise.runtime.Futures;
import reprise.runtime.Node;

/**
 * Sends random statements on a few contended rows, by both protocols, and now and then misbehaves.
 */
public final class RandomClient {
  private static final int KEYS = 8;
  private static final List<String> TABLES = List.of("a", "a", "b", "pair", "heap", "flux");

  public static final String SCHEMA =
      """
      create table a (k int primary key, v int); create table b (k text primary key, v int);
      create table pair (k int, j int default 0, v int, primary key (k, j));
      create table heap (k int, v int); create table flux (k int primary key, v int);
      create table events (id serial primary key, at timestamptz default now(), v int);
      insert into a values (1, 1), (2, 2), (3, 3); insert into b values ('1', 1), ('2', 2)
      """;

  private final Env env;
  private final Cluster cluster;
  private final RandomGenerator random;
  private final BooleanSupplier running;
  private WireClient client;
  private Address gateway;
  private char status = 'I';

  public RandomClient(Env env, Cluster cluster, BooleanSupplier running) {
    this.env = env;
    this.cluster = cluster;
    this.random = env.random();
    this.running = running;
  }

  public CompletableFuture<Done> run() {
    return Futures.repeat(
        () ->
            (client == null || client.isClosed() ? connect() : step())
                .thenApply(_ -> running.getAsBoolean()));
  }

  private CompletableFuture<?> connect() {
    List<Node> gateways = cluster.nodes(Node.Role.GATEWAY, Node.Side.PRODUCTION);
    gateway = gateways.get(random.nextInt(gateways.size())).data();
    status = 'I';
    return WireClient.connect(env, gateway, cluster.password())
        .thenAccept(opened -> client = opened)
        .exceptionallyCompose(
            _ -> Futures.sleep(env, Duration.ofMillis(100)).thenAccept(_ -> client = null));
  }

  private CompletableFuture<?> step() {
    int trouble = random.nextInt(60);
    WireClient current = client;
    Duration soon = Duration.ofNanos(random.nextInt(2_000_000));
    if (trouble == 0) {
      env.schedule(soon, current.wire::close);
    } else if (trouble == 1) {
      env.schedule(soon, () -> WireClient.cancel(env, gateway, current.cancelRequest()));
    }
    return send()
        .thenAccept(
            reply -> {
              assertThat(reply.sqlState())
                  .as("%s", reply.error())
                  .isNotEqualTo("XX000")
                  .isNotEqualTo("42601");
              status = reply.status();
            });
  }

  private CompletableFuture<WireClient.Reply> send() {
    if (status != 'I' && random.nextInt(status == 'E' ? 2 : 4) == 0) {
      return client.query(random.nextInt(8) == 0 ? "rollback" : "commit");
    }
    return switch (random.nextInt(20)) {
      case 0, 1, 2, 3, 4 -> client.query(status == 'I' ? "begin" : statement());
      case 5 -> client.query(statement() + "; " + statement());
      case 6 ->
          client.pipeline(
              Stream.of(statement(), statement())
                  .flatMap(sql -> WireClient.extended(sql).stream())
                  .toList());
      case 7, 8 ->
          client.pipeline(
              WireClient.extended(
                  "update " + table() + " set v = (v * 3 + $1) % 1000 where k = $2 returning v",
                  key(),
                  key()));
      case 9 -> client.pipeline(portalAroundAnotherStatement());
      case 10 -> copy();
      default -> client.query(statement());
    };
  }

  private List<Frontend> portalAroundAnotherStatement() {
    var messages = new ArrayList<Frontend>();
    messages.add(new Frontend.Parse("", "select k, v from " + table(), List.of()));
    messages.add(WireClient.bind("rows", ""));
    messages.add(new Frontend.Execute("rows", 1));
    messages.addAll(WireClient.extended(statement()));
    messages.add(new Frontend.Execute("rows", 1));
    messages.add(new Frontend.Close(true, "rows"));
    return messages;
  }

  private CompletableFuture<WireClient.Reply> copy() {
    var data = new Frontend.CopyData((key() + "\t" + key() + "\n").getBytes(UTF_8));
    Frontend end =
        random.nextInt(4) == 0 ? new Frontend.CopyFail("given up") : Frontend.Signal.COPY_DONE;
    return client
        .send(new Frontend.Query("copy " + table() + " (k, v) from stdin"), data, end)
        .thenCompose(reply -> reply.types().equals("G") ? client.send() : completedFuture(reply));
  }

  private String statement() {
    String template =
        switch (random.nextInt(26)) {
          case 0, 1, 2, 3 -> "select v from T where k = K";
          case 4 -> "select k, v from T where k between K and K order by k desc";
          case 5 -> "select count(*), sum(v) from T where v > N";
          case 6 -> "select k, v from T limit 2";
          case 7 -> "select v from T where k in (K, K) or k > K";
          case 8, 9, 10 -> "update T set v = (v * 7 + N) % 1000 where k = K";
          case 11 -> "update T set v = v + 1 where v % 3 = 0 returning k";
          case 12 -> "update T set k = K where k = K";
          case 13, 14 -> "insert into T (k, v) values (K, N)";
          case 15 -> "insert into T (k, v) values (K, N), (K, N) on conflict do nothing";
          case 16 ->
              "insert into a values (K, N) on conflict (k) do update set v = a.v + excluded.v"
                  + " returning v";
          case 17, 18 -> "delete from T where k = K";
          case 19 -> "insert into pair values (K, N, N)";
          case 20 -> "insert into events (v) values (N) returning id, at";
          case 21 -> "select max(id), max(at) from events";
          case 22 -> "select 10 / v from T where k <= K";
          case 23 ->
              pick(
                  "set timezone = 'Asia/Tokyo'",
                  "set local timezone = 'UTC'",
                  "copy T to stdout",
                  "select nextval('events_id_seq')");
          default ->
              pick(
                  "drop table flux",
                  "create table flux (k int primary key, v int)",
                  "create table flux (k int, v int)",
                  "create table flux (k bigint, v int, w text)",
                  "alter table flux add primary key (k)",
                  "truncate flux",
                  "truncate heap");
        };
    String table = table();
    return Pattern.compile("\\b[TKN]\\b")
        .matcher(template)
        .replaceAll(
            hole ->
                switch (hole.group()) {
                  case "T" -> table;
                  case "K" -> "'" + key() + "'";
                  default -> String.valueOf(key());
                });
  }

  private String pick(String... choices) {
    return choices[random.nextInt(choices.length)];
  }

  private String table() {
    return TABLES.get(random.nextInt(TABLES.size()));
  }

  private int key() {
    return random.nextInt(KEYS);
  }
}
