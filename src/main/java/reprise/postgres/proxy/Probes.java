package reprise.postgres.proxy;

import static java.nio.charset.StandardCharsets.UTF_8;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import reprise.model.ByteReader;
import reprise.model.Json;
import reprise.pgwire.Fields;
import reprise.pgwire.Frame;
import reprise.pgwire.Frontend;
import reprise.postgres.raw.Exchange;
import reprise.postgres.raw.Hazards;
import reprise.postgres.raw.Snapshot;
import reprise.postgres.server.Pipe;

/** The queries that the proxy slips between a client's own, and whose replies it keeps. */
final class Probes {
  /** PostgreSQL counts time from the year 2000. */
  private static final long EPOCH_MICROS = 946_684_800_000_000L;

  static final String PORTAL = "reprise_probe";
  private static final Frontend EXECUTE = new Frontend.Execute(PORTAL, 0);
  private static final Frontend CLOSE = new Frontend.Close(true, PORTAL);
  private static final List<Integer> BINARY = List.of(1);
  private static final String READING =
      """
      SELECT pg_catalog.pg_current_snapshot(), pg_catalog.pg_current_xact_id_if_assigned(),
        pg_catalog.clock_timestamp(), pg_catalog.now(),
        pg_catalog.current_setting('transaction_isolation'),
        CASE WHEN pg_catalog.pg_current_xact_id_if_assigned() IS NOT NULL
          AND pg_catalog.current_setting('wal_level') = 'logical'
          THEN pg_catalog.pg_current_wal_insert_lsn() END
      """;

  /**
   * A session's count of a sequence's block reads goes up by one with each {@code nextval}. That
   * tells how many values a statement drew, and whether {@code currval} can be asked without error.
   */
  private enum Query {
    SNAPSHOT(READING),
    /** Also whether a name stands for a table, and reading that runs no policy. */
    SNAPSHOT_AND_TABLE(
        READING
            + """
            , (pg_catalog.pg_relation_filenode(pg_catalog.to_regclass($1)) IS NOT NULL
                OR pg_catalog.pg_partition_root(pg_catalog.to_regclass($1)) IS NOT NULL)
              AND NOT pg_catalog.row_security_active(pg_catalog.to_regclass($1)::pg_catalog.oid)
            """),
    PLANNED(Hazards.PLANNED),
    /** Its constant is the start of the transaction in which it was parsed. */
    SAME_TRANSACTION("SELECT 'now'::pg_catalog.timestamptz = pg_catalog.now()"),
    BEFORE_DRAW(
        """
        SELECT pg_catalog.set_config('reprise.last' || $1::pg_catalog.oid::text,
            coalesce(CASE WHEN pg_catalog.has_sequence_privilege($1, 'SELECT, USAGE')
              THEN pg_catalog.pg_sequence_last_value($1)::text END, ''), true),
          pg_catalog.set_config('reprise.reads' || $1::text,
            pg_catalog.pg_stat_get_xact_blocks_fetched($1)::text, true)
        """),
    /** A {@code nextval} that failed has read the block too, but has not moved the sequence. */
    AFTER_DRAW(
        """
        SELECT n, CASE WHEN n > 0 AND pg_catalog.has_sequence_privilege(s, 'SELECT, USAGE')
            THEN CASE WHEN pg_catalog.pg_sequence_last_value(s)::text
                <> pg_catalog.current_setting('reprise.last' || s::text, true)
              THEN pg_catalog.currval(s) END END
        FROM (SELECT s, pg_catalog.pg_stat_get_xact_blocks_fetched(s) - nullif(
            pg_catalog.current_setting('reprise.reads' || s::text, true), '')::bigint AS n
          FROM (SELECT $1::pg_catalog.oid AS s) AS given) AS drawn
        """),
    /** SHOW takes no snapshot. */
    CHECK_INTERVAL("SHOW client_connection_check_interval"),
    STATE(
        """
        SELECT pg_catalog.convert_to(pg_catalog.json_build_object(
          'settings', (SELECT coalesce(pg_catalog.json_object_agg(name, value), '{}') FROM (
            SELECT name, pg_catalog.current_setting(name, true) AS value FROM (
              SELECT name FROM pg_catalog.pg_settings
                WHERE source = 'session' AND name NOT LIKE 'transaction%'
              UNION ALL SELECT pg_catalog.unnest(pg_catalog.string_to_array($1, ','))) AS names
            ) AS known WHERE value IS NOT NULL),
          'prepared', (SELECT coalesce(pg_catalog.json_object_agg(statement, names), '{}') FROM (
            SELECT statement, pg_catalog.array_agg(name) AS names
            FROM pg_catalog.pg_prepared_statements WHERE from_sql GROUP BY statement) AS queries),
          'hidden', EXISTS (SELECT FROM pg_catalog.pg_cursors WHERE is_holdable)
            OR CASE WHEN $2 THEN EXISTS (SELECT FROM pg_catalog.pg_locks
              WHERE locktype = 'advisory' AND pid = pg_catalog.pg_backend_pid()) ELSE false END
            OR pg_catalog.pg_my_temp_schema() <> 0 AND EXISTS (SELECT FROM pg_catalog.pg_depend
              WHERE refclassid = 'pg_catalog.pg_namespace'::pg_catalog.regclass
                AND refobjid = pg_catalog.pg_my_temp_schema()))::text, 'UTF8')
        """);

    final String text;

    Query(String text) {
      this.text = text;
    }

    String statement() {
      return "reprise_" + ordinal();
    }
  }

  /**
   * What a snapshot probe found.
   *
   * @param xid 0 if the transaction has none
   * @param logged where the server's log ends, if the transaction has an ID and may be decoded
   * @param plainTable whether it asked about a table, and reading that runs no code
   */
  record Reading(
      Snapshot snapshot, long xid, long now, String isolation, long logged, boolean plainTable) {
    boolean readCommitted() {
      return isolation.startsWith("read ");
    }
  }

  /**
   * The part of a session's state that only the server knows.
   *
   * @param prepared each query that held a PREPARE, and the names that are left of it
   */
  record Held(Map<String, String> settings, Map<String, List<String>> prepared, boolean hidden) {}

  private final Pipe pipe;
  private final Deallocation deallocation;
  private final Set<Query> prepared = EnumSet.noneOf(Query.class);

  Probes(Pipe pipe, Deallocation deallocation) {
    this.pipe = pipe;
    this.deallocation = deallocation;
  }

  /** After the client has deallocated the session's statements. */
  void forget() {
    prepared.clear();
  }

  /** Parses ahead what a first recorded statement needs. */
  void prepare() {
    prepare(Query.SNAPSHOT, Pipe.UNHEARD);
    prepare(Query.SNAPSHOT_AND_TABLE, Pipe.UNHEARD);
  }

  /** {@code table} is the name of one to ask about too. */
  void snapshot(
      Recording recording,
      @Nullable String table,
      Consumer<Frame> failed,
      Consumer<Reading> found) {
    long floor = recording.clock.earliest(recording.env.nanoTime());
    ask(
        table == null ? Query.SNAPSHOT : Query.SNAPSHOT_AND_TABLE,
        table == null ? List.of() : List.of(table),
        failed,
        row -> {
          long xid = number(row.get(1), 0);
          long clock = number(row.get(2), 0) + EPOCH_MICROS;
          recording.observe(clock, floor);
          found.accept(
              new Reading(
                  snapshot(new ByteReader(Objects.requireNonNull(row.get(0))), xid, clock),
                  xid,
                  number(row.get(3), 0) + EPOCH_MICROS,
                  text(row.get(4)),
                  number(row.get(5), 0),
                  table != null && isTrue(row.get(6))));
        });
  }

  /** Asks for {@link Hazards#PLANNED}. */
  void planned(Consumer<Frame> failed, LongConsumer found) {
    ask(Query.PLANNED, List.of(), failed, row -> found.accept(number(row.getFirst(), 0)));
  }

  /** Notes the present transaction with no Execute, which would begin a pipeline. */
  void markTransaction(Consumer<Frame> failed) {
    prepared.remove(Query.SAME_TRANSACTION);
    prepare(Query.SAME_TRANSACTION, listener(failed, _ -> {}));
  }

  /** The answer is no if the mark may have been dropped. */
  void isMarkedTransaction(Consumer<Frame> failed, Consumer<Boolean> found) {
    if (deallocation.isPossible() || !prepared.contains(Query.SAME_TRANSACTION)) {
      found.accept(false);
      return;
    }
    ask(Query.SAME_TRANSACTION, List.of(), failed, row -> found.accept(isTrue(row.getFirst())));
  }

  void beforeDraw(long sequence, Consumer<Frame> failed, LongConsumer lastValue) {
    ask(
        Query.BEFORE_DRAW,
        List.of(Long.toString(sequence)),
        failed,
        row -> {
          String value = text(row.getFirst());
          lastValue.accept(value.isEmpty() ? Long.MIN_VALUE : Long.parseLong(value));
        });
  }

  void afterDraw(
      long sequence, LongSupplier before, Consumer<Frame> failed, Consumer<Exchange.Draw> found) {
    ask(
        Query.AFTER_DRAW,
        List.of(Long.toString(sequence)),
        failed,
        row -> {
          long count = number(row.get(0), -1);
          long known = count > 0 && row.get(1) == null ? -1 : count;
          found.accept(
              new Exchange.Draw(sequence, before.getAsLong(), known, number(row.get(1), 0)));
        });
  }

  void state(List<String> settings, boolean locks, Consumer<Frame> failed, Consumer<Held> found) {
    ask(
        Query.STATE,
        List.of(String.join(",", settings), Boolean.toString(locks)),
        failed,
        row -> found.accept(Json.MAPPER.readValue(row.getFirst(), Held.class)));
  }

  /** For PostgreSQL 14 and later. */
  void checkInterval(Consumer<String> found) {
    ask(Query.CHECK_INTERVAL, List.of(), _ -> {}, row -> found.accept(text(row.getFirst())));
  }

  private void ask(
      Query query,
      List<String> arguments,
      Consumer<Frame> failed,
      Consumer<List<byte @Nullable []>> found) {
    Pipe.Listener listener = listener(failed, found);
    prepare(query, listener);
    var values = new ArrayList<byte @Nullable []>();
    arguments.forEach(argument -> values.add(argument.getBytes(UTF_8)));
    pipe.send(new Frontend.Bind(PORTAL, query.statement(), List.of(), values, BINARY), listener);
    pipe.send(EXECUTE, listener);
    pipe.send(CLOSE, listener);
  }

  /** The row is passed on once the whole probe has succeeded. */
  private Pipe.Listener listener(Consumer<Frame> failed, Consumer<List<byte @Nullable []>> found) {
    var row = new ArrayList<byte @Nullable []>();
    return Pipe.muted(
        frame -> {
          if (frame.type() == 'D') {
            row.addAll(Fields.values(frame.body()));
          } else if (frame.type() == 'E') {
            prepared.clear();
            failed.accept(frame);
          } else if (frame.type() == '3' && !row.isEmpty()) {
            found.accept(row);
          }
        });
  }

  private void prepare(Query query, Pipe.Listener listener) {
    if (!prepared.add(query) && !deallocation.isPossible()) {
      return;
    }
    pipe.send(new Frontend.Close(false, query.statement()), listener);
    pipe.send(
        new Frontend.Parse(query.statement(), query.text, List.of()),
        new Pipe.Listener() {
          @Override
          public void reply(Frame frame) {
            if (frame.type() == 'E') {
              prepared.remove(query);
            }
            listener.reply(frame);
          }

          @Override
          public void skipped() {
            prepared.remove(query);
          }
        });
  }

  /** A snapshot leaves out its own transaction, which has not ended either. */
  private static Snapshot snapshot(ByteReader in, long own, long clock) {
    int count = in.int32();
    in.int64();
    long xmax = in.int64();
    var running = new LongArrayList(count + 1);
    for (int i = 0; i < count; i++) {
      running.add(in.int64());
    }
    if (own != 0 && own < xmax && !running.contains(own)) {
      running.add(own);
      running.sort(null);
    }
    return new Snapshot(xmax, running.toLongArray(), clock);
  }

  private static boolean isTrue(byte @Nullable [] value) {
    return value != null && value[0] != 0;
  }

  private static String text(byte @Nullable [] value) {
    return new String(Objects.requireNonNull(value), UTF_8);
  }

  private static long number(byte @Nullable [] value, long ifNull) {
    return value == null ? ifNull : new ByteReader(value).int64();
  }
}
