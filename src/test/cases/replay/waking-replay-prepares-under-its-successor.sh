# `replay --no-restore` is paused while it prepares the database, and wakes while `--resume` runs its requests.
# Right: it does nothing more to the database, and the successor is consistent.
. "$CASES_LIB"
. "${CASES_LIB%/*}/_paused-replays.sh"
play <<'PY'
from _wait import until
with psycopg.connect(sys.argv[2]) as blocker:
    blocker.execute("LOCK pg_event_trigger")
    old = replay("--no-restore", "--speed", "max")
    waiter = "SELECT max(pid) FROM pg_locks WHERE NOT granted"
    until(lambda: value(waiter))
    session = value(waiter)
    old.send_signal(SIGSTOP)
new = paused_after_its_check("--resume")
assert not value(f"SELECT count(*) FROM pg_stat_activity WHERE pid = {session}"), "the first command can still prepare the database"
new.send_signal(SIGCONT)
until(lambda: value("SELECT n FROM t"))
old.send_signal(SIGCONT)
result = json.loads(new.communicate(timeout=120)[0])
assert (result.get("verdict"), value("SELECT n FROM t")) == ("consistent", 1), result
PY
