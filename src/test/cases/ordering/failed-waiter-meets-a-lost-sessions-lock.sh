# A session holds an advisory lock, and its link breaks. Another has been waiting for that lock in a function, gets it, and then fails on a duplicate key.
# The replay on the unchanged server waits for the lock, and ends with no verdict. Right: a gap, or `consistent`. Promises: R2 and B2.
# CONTROL=1 has the holder unlock, and breaks no link.
# Cause: ordering/Departures.before frees a lost session's locks only ahead of a statement that succeeded.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_broken-links.sh"
servers
setup <<'SQL'
CREATE TABLE jobs (id int PRIMARY KEY);
INSERT INTO jobs VALUES (1);
CREATE FUNCTION add_job(id int) RETURNS void LANGUAGE plpgsql AS $$ BEGIN PERFORM pg_advisory_xact_lock(7); INSERT INTO jobs VALUES (id); END $$;
SQL
link
start
clients <<'PY'
from _wait import waits
holder, waiter = connect("shop"), connect()
def attempt(session, sql):
    try:
        session.execute(sql)
    except psycopg.Error:
        pass
holder.execute("SELECT pg_advisory_lock(7)")
waiting = threading.Thread(target=attempt, args=(waiter, "SELECT add_job(1)"))
waiting.start()
waits(waiter, "Lock")
time.sleep(1)
fault("no-reply")
attempt(holder, "SELECT pg_advisory_unlock(7)" if control else "SELECT 1")
waiting.join()
waiter.execute("TABLE jobs")
PY
gap_or_consistent
