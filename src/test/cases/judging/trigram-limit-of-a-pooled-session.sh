# A pool sets pg_trgm's threshold as it connects, by set_limit() or SET, before the capture.
# Right: consistent on 18, and regressions once the database's default for the other sessions is lost.
# Cause: set_limit() is a volatile C function, so Routines.follow takes it for a write to every table. The change is then only inconclusive.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_verdicts.sh"
NEW=$P18; servers
setup -c 'CREATE EXTENSION pg_trgm' -c 'CREATE TABLE herb (id int PRIMARY KEY, name text)' \
  -c "INSERT INTO herb VALUES (1, 'marjoram'), (2, 'marigold'), (3, 'wild marjoram'), (4, 'marsh mallow'), (5, 'sweet knotted marjoram')" \
  -c 'CREATE INDEX ON herb USING gin (name gin_trgm_ops)' -c 'ALTER DATABASE app SET pg_trgm.similarity_threshold = 0.5'
cluster
sessions "$GW" <<'P' || fail "set-up: the client failed"
import os, subprocess
if not os.environ.get('CONTROL'): a.execute('SELECT set_limit(0.1)')
b.execute('SET pg_trgm.similarity_threshold = 0.9')
subprocess.run([os.environ['REPRISE'], 'capture', 'start', 'c'], check=True, stdout=subprocess.DEVNULL)
c, d = (psycopg.connect(sys.argv[1], autocommit=True).cursor() for _ in 'cd')
if not os.environ.get('CONTROL'): d.execute('SELECT set_limit(0.15)')
for s in a, b, c, d: print(s.execute('SELECT id FROM herb WHERE name %% %s ORDER BY id', ['marjoram']).fetchall())
P
stop; any; [ "$got" = consistent ] || fail "$got on an unchanged database"
caught -c "DO \$\$ BEGIN EXECUTE format('ALTER DATABASE %I RESET ALL', current_database()); END \$\$"
