# A job that bypasses the gateways makes a temporary table, truncates and reloads, refreshes views, and adds, detaches and drops partitions that clients use.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_busy-meters.sh"
setup -c 'CREATE TABLE rate (id serial PRIMARY KEY, cents int); INSERT INTO rate VALUES (1, 1)' \
  -c 'CREATE MATERIALIZED VIEW total AS SELECT sum(cents) FROM rate; CREATE MATERIALIZED VIEW most AS SELECT 1 AS id, max(cents) FROM rate; CREATE UNIQUE INDEX ON most (id)' \
  -c 'CREATE TABLE reading (week int, id int, PRIMARY KEY (week, id)) PARTITION BY LIST (week); CREATE TABLE reading_1 PARTITION OF reading FOR VALUES IN (1)'
busy <<'P'
week = 1
def work(c, me, n):
    with c.connection.transaction():
        c.execute('SELECT sum(cents) FROM rate'); c.execute('INSERT INTO reading VALUES (%s, %s)', [week, 3 * n + me])
    c.execute('TABLE total'); c.execute('TABLE most'); c.execute('SELECT count(*) FROM reading')
def events():
    global week
    for coming in 2, 3, 4:
        for job in ['CREATE TEMP TABLE notes ON COMMIT DROP AS SELECT * FROM meter',
                    f'TRUNCATE rate RESTART IDENTITY; INSERT INTO rate (cents) SELECT g * {coming} FROM generate_series(1, 50) g',
                    'REFRESH MATERIALIZED VIEW total', 'REFRESH MATERIALIZED VIEW CONCURRENTLY most',
                    f"""DO $$ BEGIN CREATE TABLE reading_{coming} PARTITION OF reading FOR VALUES IN ({coming}); INSERT INTO reading VALUES ({coming}, -1);
                      {'EXCEPTION WHEN duplicate_table THEN' * (coming % 2)} END $$"""]:
            direct.execute(job); some(2)
        week = coming; some(2)
    direct.execute('DROP TABLE reading_1'); some(2)
    direct.execute('CREATE TEMP TABLE kept AS SELECT 1'); direct.connection.close()
run(events)
P
judged
