# Clients contend for rows that prepared transactions hold. Those are committed or rolled back by their own session, another one or one that bypasses the gateways, and one never is.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_busy-meters.sh"
setup -c 'CREATE TABLE outbox (id serial PRIMARY KEY, meter int REFERENCES meter DEFERRABLE INITIALLY DEFERRED, units int)'
busy <<'P'
others = [psycopg.connect(sys.argv[1], autocommit=True) for _ in range(3)]
def work(c, me, n):
    c.execute('BEGIN')
    units = c.execute('UPDATE meter SET units = units + 2 WHERE id = %s RETURNING units' if n % 7 else 'SELECT %s', [n % 2]).fetchone()[0]
    if n % 7: c.execute('INSERT INTO outbox (meter, units) VALUES (%s, %s)', [99 if n % 11 == 0 else 5, units])
    try: c.execute(f"PREPARE TRANSACTION 'order {me}'", prepare=False)
    except psycopg.errors.ForeignKeyViolation: return
    if n % 13 == 0: c.execute('SELECT count(*) FROM outbox')
    (c if n % 17 else others[me]).execute(f"{'COMMIT' if n % 5 else 'ROLLBACK'} PREPARED 'order {me}'")
def events():
    a.execute("BEGIN; INSERT INTO outbox (units) VALUES (0); PREPARE TRANSACTION 'recovered'"); some(20)
    direct.execute("COMMIT PREPARED 'recovered'"); some(40)
    a.execute("BEGIN; INSERT INTO outbox (units) VALUES (0); PREPARE TRANSACTION 'forgotten'")
run(events)
P
judged
[ "$(q "$SERVER" -c 'SELECT count(*) FROM pg_prepared_xacts')" = 0 ] || fail "a replay left a prepared transaction"
