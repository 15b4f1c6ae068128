# Clients make, read, change and unlink large objects, by fast path and by SQL. Code that writes to them otherwise is a regression.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_busy-meters.sh"
setup -c "CREATE TABLE memo (id int PRIMARY KEY, body oid); INSERT INTO memo VALUES (-1, lo_from_bytea(4242, convert_to(repeat('fern', 100000), 'UTF8')))"
busy <<'P'
import psycopg2
links = [psycopg2.connect(sys.argv[1]) for _ in range(4)]
def work(c, me, n):
    link = links[me]; page = link.lobject(0, 'rwb'); page.write(b'page %d' % n); page.seek(2); page.read(3); page.tell(); page.close()
    link.cursor().execute('INSERT INTO memo VALUES (%s, %s)', [6 * n + me, page.oid])
    if n % 5 == 4: return link.rollback()
    link.commit()
    c.execute('INSERT INTO memo VALUES (%s, lo_from_bytea(0, %s))', [6 * n + 3 + me, b'by SQL'])
    c.execute('SELECT lo_get(body) FROM memo WHERE id >= 0 ORDER BY id DESC LIMIT 2')
    page = link.lobject(page.oid, 'rwb'); assert page.read() == b'page %d' % n; page.truncate(4); link.commit()
def events():
    link = links[3]; assert len(link.lobject(4242, 'rb').read()) == 400000; link.lobject(0, 'wb').unlink(); link.commit()
    try: link.lobject(1, 'rb')
    except psycopg2.OperationalError: link.rollback()
    some(20)
run(events)
P
judged whole
caught -c "CREATE FUNCTION smudge() RETURNS trigger LANGUAGE plpgsql AS \$\$ BEGIN PERFORM lo_put(NEW.body, 0, 'x'); RETURN NULL; END \$\$" \
  -c 'CREATE TRIGGER smudge AFTER INSERT ON memo FOR EACH ROW EXECUTE FUNCTION smudge()'
