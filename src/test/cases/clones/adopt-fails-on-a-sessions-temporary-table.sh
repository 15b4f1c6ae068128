# Adopt takes an untouched clone, whatever temporary tables production's sessions had at that moment.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_clones.sh"
SETTINGS='autovacuum_naptime = 1h'
archiving_servers; accounts; backup; cluster
"$PY" - "$DIRECT" "$(trigger echo 'CHECK (day <= current_date)')" <<'PY' &
import psycopg, sys, time
pool = [psycopg.connect(sys.argv[1], autocommit=True) for _ in range(20)]
pool[-1].execute(f"CREATE TEMP TABLE upload (day date {sys.argv[2]})")
time.sleep(280)
PY
pool=$!
before_finish() { kill "$pool"; }
await finds "$DIRECT" "pg_class WHERE relname = 'upload'"
start_without_copy; work; stop
recover lsn "$(recover_to lsn)"
adopt
expect consistent
