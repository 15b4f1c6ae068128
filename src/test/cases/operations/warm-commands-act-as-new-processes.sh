# The cases' warm commands have a new process's exit codes, outputs and variables, and end with their caller.
. "$CASES_LIB"
servers; setup -c 'CREATE TABLE t (n int)'
capture -c 'INSERT INTO t VALUES (1)'

# alike COMMAND...: both ways, amid other output to the same file.
alike() {
  { echo before; r "$@"; echo "exit $?"; } >"$W/warm" 2>&1
  { echo before; "$REPRISE" "$@"; echo "exit $?"; } >"$W/cold" 2>&1
  cmp -s "$W/warm" "$W/cold" || fail "$*: $(diff "$W/warm" "$W/cold" | paste -s)"
}
alike capture show c --json
alike capture show none --json
alike replay --no-such-option
missing=$(REPRISE_CLUSTER=$W/none r capture list 2>&1)
[[ $missing = *"$W/none"* ]] || fail "a command kept an earlier one's variables: $missing"

change -c 'CREATE FUNCTION slow() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN PERFORM pg_sleep(300); RETURN NEW; END$$' \
  -c 'CREATE TRIGGER slow BEFORE INSERT ON t FOR EACH ROW EXECUTE FUNCTION slow()'
"$PY" - "$SERVER" $(warm) "$REPRISE" replay c --no-restore >"$W/run.log" 2>&1 <<'PY' || fail "$(tail -1 "$W/run.log")"
import psycopg, subprocess, sys
from _wait import until
server = psycopg.connect(sys.argv[1], autocommit=True)
command = subprocess.Popen(sys.argv[2:], stdout=subprocess.PIPE)
until(lambda: server.execute("SELECT 1 FROM pg_stat_activity WHERE wait_event = 'PgSleep'").fetchone())
command.kill()
# Its output ends only once the JVM that has it is gone.
command.communicate(timeout=60)
PY
