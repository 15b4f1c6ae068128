# A brief read follows another at once, and so carries no look for overloads. It waits for a direct migration, which overloads a built-in with a function that
# has an effect. That is slow to plan, so a commit lands between the read's probes. Right: it runs once.
# Cause: PlainNames claims one look in 10 ms, and Pin repeats any other read without one.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_interleaving.sh"
stop() { :; } # Direct changes to the catalog make a gap.
servers; setup <<'SQL'
CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1); CREATE TABLE free (id int PRIMARY KEY); CREATE SEQUENCE calls;
CREATE FUNCTION slow() RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT 0 FROM pg_sleep(0.2)';
SQL
clients <<'PY'
direct = psycopg.connect(os.environ['DIRECT'], autocommit=True).cursor()
start()
for _ in range(300): run(a, 'SELECT id FROM free WHERE id = 1')
for name in 'round', 'lower', 'upper', 'length', 'bool_or':
    run(direct, 'BEGIN', 'LOCK t')
    reads = behind(a, 'SELECT id FROM free WHERE id = 1' if TRIGGER else 'SELECT pg_sleep(0.1)', f'SELECT {name}(id) FROM t WHERE id = 1')
    run(direct, f"CREATE FUNCTION {name}(int) RETURNS bigint LANGUAGE sql AS 'SELECT nextval(''calls'') + slow()'", 'COMMIT')
    while reads.is_alive(): run(direct, 'SELECT pg_current_xact_id(), pg_sleep(0.01)')
PY
calls=$(q "$DIRECT" -c 'SELECT last_value FROM calls')
[ "$calls" = 5 ] || fail "5 reads ran their functions $calls times"
