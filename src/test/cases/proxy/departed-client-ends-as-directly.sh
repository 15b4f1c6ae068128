# A client leaves amid a call. Right: as on a direct connection, the call commits after one more notice, and is rolled back at a second, even
# if that is its last. A capture knows which it was.
. "$CASES_LIB"
servers
setup <<'SQL'
CREATE TABLE done (way text, notices int);
CREATE PROCEDURE work(way text, notices int) LANGUAGE plpgsql AS $$ BEGIN
  INSERT INTO done VALUES (way, notices);
  FOR step IN 1..notices LOOP
    PERFORM pg_advisory_xact_lock(step);
    RAISE NOTICE 'step %', step;
  END LOOP;
  PERFORM pg_advisory_xact_lock(notices + 1);
END $$;
SQL
cluster
leave() {
  "$PY" - "$@" <<'PY' || exit 1
import os, psycopg, psycopg2, socket, subprocess, sys
from _wait import until
from _wire import simple
url, way = sys.argv[1:]
direct = psycopg.connect(os.environ["DIRECT"], autocommit=True)
def has(rows): return direct.execute(f"SELECT FROM {rows}").rowcount
for notices in 1, 2:
    direct.execute("SELECT pg_advisory_lock(generate_series(1, 3))")
    client = psycopg2.connect(url, sslmode="disable")
    pid = client.get_backend_pid()
    os.write(client.fileno(), simple(f"CALL work('{way}', {notices})"))
    with socket.socket(fileno=os.dup(client.fileno())) as copy:
        link = ["ss", "-Htn", "state", "all", f"sport = :{copy.getsockname()[1]} and dport = :{copy.getpeername()[1]}"]
    os.dup2(os.open(os.devnull, os.O_RDWR), client.fileno())
    def reaches(step): until(lambda: has(f"pg_locks WHERE pid = {pid} AND objid = {step} AND NOT granted"))
    reaches(1)
    direct.execute("SELECT pg_advisory_unlock(1)")
    reaches(2)
    until(lambda: not subprocess.check_output(link))  # The first notice has been refused.
    direct.execute("SELECT pg_advisory_unlock(2)")
    until(lambda: not has(f"pg_stat_activity WHERE pid = {pid}"))
    direct.execute("SELECT pg_advisory_unlock_all()")
kept = direct.execute("SELECT notices FROM done WHERE way = %s", [way]).fetchall()
sys.exit(kept != [(1,)] and f"{way}: the calls with these numbers of notices committed: {kept}")
PY
}
leave "$DIRECT" directly
leave "$GW" unrecorded
start
leave "$GW" recorded
stop
