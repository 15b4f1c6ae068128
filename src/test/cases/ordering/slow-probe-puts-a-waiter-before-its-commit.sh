# Right: no statement waits for a lock in a replay. An insert that waited for a unique value follows the commit that freed it.
# Takes: plain use, by timing: deferred checks, a REPEATABLE READ waiter, and a third session's probe that is held up for a moment, as on a busy server. Here JIT holds it up.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_interleaving.sh"
servers '-c wal_level=logical -c max_slot_wal_keep_size=1GB'
setup <<SQL
CREATE TABLE van (id int PRIMARY KEY, plate text UNIQUE);
INSERT INTO van SELECT id, 'p' || id FROM generate_series(1, 12) AS id;
CREATE TABLE depot (id int PRIMARY KEY); INSERT INTO depot VALUES (1);
CREATE TABLE parcel (id int PRIMARY KEY, depot int REFERENCES depot $(when 'INITIALLY DEFERRED' ''));
SQL
finds "$DIRECT" 'pg_jit_available() AS it WHERE it' || fail 'set-up: no JIT'
clients <<'PY'
start()
packer, slow = login('postgres'), login('postgres')
run(slow, 'SET jit_inline_above_cost = 0', 'SET jit_optimize_above_cost = 0', 'SET jit_above_cost = 0', 'SELECT 1')
for n in range(1, 13):
    run(a, 'BEGIN', f"UPDATE van SET plate = NULL WHERE id = {n}")
    run(b, 'BEGIN ISOLATION LEVEL REPEATABLE READ')
    waiter = behind(b, f"INSERT INTO van VALUES ({100 + n}, 'p{n}')")
    run(packer, f'INSERT INTO parcel VALUES ({n}, 1)')
    reader = threading.Thread(target=run, args=(slow, f'INSERT INTO depot VALUES ({n + 1})'))
    reader.start()
    time.sleep(0.002 * n)
    run(a, 'COMMIT')
    waiter.join(); reader.join()
    run(b, 'COMMIT')
PY
expect 'consistent|inconclusive|regressions'
[ "$got" = consistent ] || fail "$got: $(jq -r .reason "$W/run.json" | cut -c1-230)"
