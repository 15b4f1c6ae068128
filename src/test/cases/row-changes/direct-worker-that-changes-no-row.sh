# Workers that bypass the gateways stay connected. One's update finds no row, and another's insert fails on a check. Neither writes to the WAL.
# Beside them a monitor reads, and clients' own writes fail, are undone and find no row. CONTROL=1 leaves the workers out.
# Right: a change leaves just the workers' tables untested.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_verdicts.sh"
servers; setup -c 'CREATE TABLE job (due bool); CREATE TABLE seat (id int CONSTRAINT small CHECK (id < 9)); CREATE TABLE own (id int PRIMARY KEY); INSERT INTO own VALUES (1)'
cluster; start
DIRECT=$DIRECT sessions "$GW" <<'PY' || fail "set-up: the clients failed"
import contextlib, os, subprocess
def run(session, *statements):
    for statement in statements:
        with contextlib.suppress(psycopg.IntegrityError): session.execute(statement)
monitor, sweeper, seller = (psycopg.connect(os.environ['DIRECT'], autocommit=True).cursor() for _ in range(3))
run(monitor, 'SELECT count(*) FROM own, pg_stat_activity')
if not os.environ.get('CONTROL'):
    run(sweeper, "UPDATE job SET due = false WHERE due AND '%s' > ''" % ('x' * 2000)) # The server cuts it short.
    run(seller, 'INSERT INTO public.seat VALUES (10)')
run(a, 'INSERT INTO own VALUES (1)', 'BEGIN', 'INSERT INTO own VALUES (2)', 'ROLLBACK',
    'BEGIN', 'SAVEPOINT s', 'INSERT INTO own VALUES (1)', 'ROLLBACK TO s', 'COMMIT',
    'DO $$ BEGIN INSERT INTO own VALUES (1); EXCEPTION WHEN unique_violation THEN END $$', 'DELETE FROM own WHERE id = 7')
run(b, 'BEGIN', 'SAVEPOINT s', 'INSERT INTO own VALUES (3)')
b.connection.close()
subprocess.run([os.environ['REPRISE'], 'capture', 'stop', 'c'], check=True, stdout=subprocess.DEVNULL)
PY
change -c 'ALTER TABLE seat DROP CONSTRAINT small'; expect "$(when inconclusive consistent)"
[ -z "${CONTROL:-}" ] || exit 0
named=$(grep -oP 'the writes to \K\S+(?= that passed no gateway)' "$(jq -r .undecidable_list "$W/run.json")" | sort | xargs)
[ "$named" = 'public.job public.seat' ] || fail "the untested tables are: $named"
