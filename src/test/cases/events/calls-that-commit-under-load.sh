# A procedure commits its batches, a DO block fails after a commit, and pg_partman adds partitions by its function and by its procedure.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_busy-meters.sh"
setup -c 'CREATE SCHEMA partman; CREATE EXTENSION pg_partman SCHEMA partman' -c 'CREATE TABLE scan (id int PRIMARY KEY) PARTITION BY RANGE (id)' \
  -c "SELECT partman.create_parent('public.scan', 'id', 'native', '1000000', p_premake => 1)" \
  -c 'CREATE PROCEDURE halve() LANGUAGE plpgsql AS $$ BEGIN FOR n IN 0..9 LOOP UPDATE meter SET units = units / 2 WHERE id = n; COMMIT; END LOOP; UPDATE meter SET units = 7 WHERE id = 0; END $$'
busy <<'P'
floor = 0
def work(c, me, n):
    c.execute('INSERT INTO scan VALUES (%s)', [floor + 3 * n + me]); c.execute('SELECT count(*) FROM scan')
def events():
    global floor
    for upkeep in 'CALL partman.run_maintenance_proc()', 'SELECT partman.run_maintenance()':
        floor += 1000000; some(); a.execute(upkeep); a.execute('CALL halve()')
    floor += 1000000
    try: a.execute("DO $$ BEGIN UPDATE meter SET units = 1 WHERE id = 1; COMMIT; RAISE 'half done'; END $$")
    except psycopg.errors.RaiseException: pass
    a.execute('SELECT count(*) FROM scan_p2000000'); a.execute('SELECT count(*) FROM scan_default')
run(events)
P
judged
change -c 'CREATE OR REPLACE PROCEDURE halve() LANGUAGE plpgsql AS $$ BEGIN COMMIT; END $$'
expect inconclusive
