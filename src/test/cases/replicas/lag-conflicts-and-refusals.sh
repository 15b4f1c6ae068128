# One capture meets all that only a replica does: reads from before the base, lag across a migration, refused writes, a conflict with
# recovery, commits that the primary shows in another order than the log, a restart, and lag at the stop. It is exact whole, followed and in slices.
. "$CASES_LIB"
. "${CASES_LIB%/*}/_replicas.sh"
servers "$LOGICAL -c synchronous_standby_names=nobody -c synchronous_commit=local"
setup <<'SQL'
CREATE TABLE t (id int PRIMARY KEY, n int);
INSERT INTO t SELECT i, 0 FROM generate_series(1, 9) i;
CREATE TABLE u (LIKE t INCLUDING ALL);
INSERT INTO u SELECT id, 1 FROM t;
CREATE TABLE old (id serial PRIMARY KEY);
CREATE UNLOGGED TABLE scratch (id int);
CREATE FUNCTION careful() RETURNS text LANGUAGE plpgsql AS $$
  BEGIN UPDATE t SET n = -1; RETURN 'wrote'; EXCEPTION WHEN read_only_sql_transaction THEN RETURN 'refused'; END $$;
SQL
IMPATIENT='-c max_standby_streaming_delay=0'
standby 1 "$IMPATIENT"
REPRISE_ORDER_RELOADS=1 with_replicas 1
export STANDBY
STANDBY=$(standby_url 1)
pause() { q "$STANDBY" -c 'SELECT pg_wal_replay_pause()' >/dev/null; await finds "$STANDBY" "pg_get_wal_replay_pause_state() now WHERE now = 'paused'"; }
pause
setup -c 'UPDATE t SET n = 1'
r capture start c --segment 0.5 >"$W/start.log" 2>&1 || fail "capture start: $(tail -1 "$W/start.log")"
"$REPRISE" replay c --follow --speed max --json >"$W/follow.json" 2>"$W/follow.log" &
follower=$!

GW=$GW R1=$R1 "$PY" - <<'PYTHON' || fail "the clients failed"
import os, threading
import psycopg
from _wait import until
def session(name): return psycopg.connect(os.environ[name], autocommit=True)
def one(on, sql): return on.execute(sql).fetchone()[0]
def expect(on, sql, wanted): assert (got := one(on, sql)) == wanted, f"{sql} gave {got}"
def state(on, sql):
    try: on.execute(sql)
    except psycopg.Error as error: return error.sqlstate
def catch_up():
    standby.execute("SELECT pg_wal_replay_resume()")
    end = one(direct, "SELECT pg_current_wal_flush_lsn()::text")
    until(lambda: one(standby, f"SELECT pg_last_wal_replay_lsn() >= '{end}'"))
def pause():
    catch_up()
    standby.execute("SELECT pg_wal_replay_pause()")
    until(lambda: one(standby, "SELECT pg_get_wal_replay_pause_state() = 'paused'"))
direct, standby, writer, reader = session("DIRECT"), session("STANDBY"), session("GW"), session("R1")

# From before the base: only the setting counts.
with reader.transaction():
    reader.execute("SET extra.unit = 'kg'")
    expect(reader, "SELECT sum(n) FROM t", 0)
expect(reader, "SELECT n FROM t WHERE id = 1", 0)
pause()
expect(reader, "SELECT sum(n) || current_setting('extra.unit') FROM t", "9kg")

# Behind by many commits and a migration.
for n in range(2, 40): writer.execute("UPDATE t SET n = %s WHERE id = 1", [n])
writer.execute("ALTER TABLE t ADD note text")
writer.execute("UPDATE t SET note = 'new' WHERE id = 2")
assert reader.execute("SELECT * FROM t WHERE id = 1").fetchall() == [(1, 1)]
assert state(reader, "SELECT note FROM t") == "42703"
assert state(reader, "SELECT 1 / (n - 1) FROM t WHERE id = 1") == "22012"
catch_up()
expect(reader, "SELECT note FROM t WHERE id = 2", "new")

# One snapshot, while the replica goes on.
reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
expect(reader, "SELECT n FROM t WHERE id = 1", 39)
writer.execute("INSERT INTO t VALUES (10, 5)")
catch_up()
expect(reader, "SELECT count(*) FROM t", 9)
reader.execute("COMMIT")

# Each refusal is the server's own.
for sql in ["UPDATE t SET n = 0", "INSERT INTO old DEFAULT VALUES", "SELECT nextval('old_id_seq')", "SELECT * FROM t FOR UPDATE",
            "CREATE TEMP TABLE mine (id int)", "DROP TABLE t", "LISTEN news", "NOTIFY news", "VACUUM t", "BEGIN READ WRITE",
            "BEGIN ISOLATION LEVEL SERIALIZABLE", "SELECT * FROM scratch", "SELECT pg_current_wal_lsn()", "SELECT pg_current_xact_id()",
            "BEGIN; LOCK t"]:
    refusals = state(reader, sql), state(standby, sql)
    assert refusals[0] and refusals[0] == refusals[1], f"{sql} gave {refusals}"
    reader.rollback(), standby.rollback()
reader.execute("SET default_transaction_read_only = off")
expect(reader, "SELECT careful()", "refused")
expect(reader, "SELECT pg_is_in_recovery()", True)
expect(writer, "SELECT pg_is_in_recovery()", False)

# The log has a commit first that the primary shows last. The replica sees only that one.
def out_of_order(first, second, on_the_primary, on_the_replica):
    slow = session("GW")
    slow.execute("SET synchronous_commit = on")
    thread = threading.Thread(target=slow.execute, args=[f"UPDATE u SET n = n + 100 WHERE id = {first}"])
    thread.start()
    until(lambda: one(direct, "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'SyncRep'"))
    pause()
    writer.execute(f"UPDATE u SET n = n + 1000 WHERE id = {second}")
    on_the_primary()
    on_the_replica()
    direct.execute("SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE wait_event = 'SyncRep'")
    thread.join()
    catch_up()
out_of_order(3, 4, lambda: expect(writer, "SELECT n FROM u WHERE id = 4", 1001), lambda: expect(reader, "SELECT sum(n) FROM u WHERE id IN (3, 4)", 102))
out_of_order(5, 6, lambda: expect(writer, "SELECT sum(n) FROM u WHERE id IN (5, 6)", 1002), lambda: expect(reader, "SELECT n, id FROM u WHERE id IN (5, 6) ORDER BY id", 101))

# Recovery cancels a query, and ends an idle session.
idle = session("R1")
idle.execute("BEGIN; SELECT count(*) FROM old")
states = []
thread = threading.Thread(target=lambda: states.append(state(reader, "SELECT pg_sleep(100), (SELECT count(*) FROM old)")))
thread.start()
until(lambda: one(standby, "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'PgSleep'"))
writer.execute("DROP TABLE old")
thread.join()
catch_up()
state(idle, "SELECT 1")
assert states == ["40001"] and idle.broken, states
assert state(reader, "SELECT * FROM old") == "42P01"
PYTHON

q "$R1" -c 'SELECT pg_sleep(100)' 2>/dev/null &
await finds "$STANDBY" "pg_stat_activity WHERE wait_event = 'PgSleep'"
stop_standby 1
q "$GW" -c 'DELETE FROM t WHERE id = 9'
start_standby 1 "$IMPATIENT"
await caught_up 1
[ "$(q "$R1" -c 'SELECT count(*) FROM t')" = 9 ] || fail "the restarted replica gave other rows"
pause
q "$GW" -c 'DELETE FROM t WHERE id = 8'
names_it() { r status | grep -q 'replica .* which is behind'; }
eventually names_it || fail "status does not name the replica that holds the order back"
[ "$(q "$R1" -c 'SELECT count(*) FROM t')" = 9 ] || fail "the paused replica gave other rows"
stop
wait "$follower"
cp "$W/follow.json" "$W/run.json"
jq -e '.verdict == "consistent" and .undecidable == 0' "$W/run.json" >/dev/null || { findings; fail "the follower's verdict is $(jq -r '.verdict // .error' "$W/run.json")"; }
expect consistent --slices 3
undecidable_at_most 0
