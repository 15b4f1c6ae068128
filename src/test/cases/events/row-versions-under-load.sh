# Clients race for two rows with xmin as their version, so some updates find a stale one. No statement needs to be accepted.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_busy-meters.sh"
setup -c 'CREATE TABLE kiln (id int PRIMARY KEY, heat int); INSERT INTO kiln VALUES (0, 0), (1, 0)'
busy <<'P'
def work(c, me, n):
    heat, seen = c.execute('SELECT t.heat, t.v FROM (SELECT k.heat, k.xmin AS v FROM kiln AS k WHERE k.id = %s LIMIT 1) AS t', [n % 2]).fetchone()
    c.execute('UPDATE kiln SET heat = %s WHERE id = %s AND xmin = %s RETURNING xmin', [heat + me, n % 2, seen])
    with c.connection.transaction():
        seen = c.execute('INSERT INTO kiln VALUES (%s, 1) RETURNING *, xmin::text', [me + 2]).fetchone()[2]
        c.execute(f"""DELETE FROM kiln WHERE (kiln."xmin"::text = '{seen}' AND id = {me + 2})""")
def events():
    a.execute("UPDATE kiln SET heat = -1 WHERE id = 0 AND xmin = '3'"); some(40)
    a.execute('SELECT xmin, * FROM kiln ORDER BY id')
run(events)
P
judged
# Here each version would be stale sooner, and no result shows it.
change -c 'CREATE FUNCTION poke() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN UPDATE kiln SET heat = heat WHERE id = NEW.id; RETURN NULL; END $$' \
  -c 'CREATE TRIGGER poke AFTER INSERT ON kiln FOR EACH ROW EXECUTE FUNCTION poke()'
expect inconclusive
