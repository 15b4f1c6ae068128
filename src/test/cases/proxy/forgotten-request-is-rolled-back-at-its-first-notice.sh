# Class: HARM
# Right: a request whose client has left ends as it would directly (docs/reference/postgres-production.md): with one notice, it commits.
#   journal/bug-killed-clients-work-is-committed.md: "a request that was sent and forgotten still commits".
# Takes: a capture, and a client that sends extended messages and leaves at once. Its statement sends one notice.
. "$CASES_LIB"
servers
setup <<'SQL'
CREATE TABLE done (way text);
CREATE FUNCTION work(way text) RETURNS void LANGUAGE plpgsql AS $$ BEGIN
  INSERT INTO done VALUES (way);
  PERFORM pg_advisory_xact_lock(1);
  RAISE NOTICE 'half way';
  PERFORM pg_advisory_xact_lock(2);
END $$;
SQL
cluster
leave() {
  "$PY" - "$@" <<'PY' || exit 1
import os, psycopg, psycopg2, socket, subprocess, sys, time
from _wait import until
from _wire import *
url, way = sys.argv[1:]
direct = psycopg.connect(os.environ["DIRECT"], autocommit=True)
def has(rows): return direct.execute(f"SELECT FROM {rows}").rowcount
direct.execute("SELECT pg_advisory_lock(generate_series(1, 2))")
client = psycopg2.connect(url, sslmode="disable")
pid = client.get_backend_pid()
def gone(): return not has(f"pg_stat_activity WHERE pid = {pid}")
def waited(step): return has(f"pg_locks WHERE pid = {pid} AND objid = {step} AND waitstart < now() - interval '4 s'")
with socket.socket(fileno=os.dup(client.fileno())) as copy:
    copy.send(ran(f"SELECT work('{way}')") + SYNC, socket.MSG_MORE)  # It goes with the close, so no reply comes first.
os.dup2(os.open(os.devnull, os.O_RDWR), client.fileno())
for step in 1, 2:
    until(lambda: waited(step) or gone())
    direct.execute(f"SELECT pg_advisory_unlock({step})")
until(gone)
sys.exit(not has(f"done WHERE way = '{way}'") and f"{way}, the request was rolled back")
PY
}
leave "$DIRECT" directly
trigger start
leave "$GW" "through the gateway"
