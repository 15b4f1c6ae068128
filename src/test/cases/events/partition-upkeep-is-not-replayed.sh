# pg_partman's upkeep, sent through a gateway, is replayed (needs Debian's postgresql-15-partman), at least with --trust.
. "$CASES_LIB"
servers '-c wal_level=logical -c max_slot_wal_keep_size=1GB'
setup -c 'CREATE SCHEMA partman; CREATE EXTENSION pg_partman SCHEMA partman' -c 'CREATE TABLE scan (id int PRIMARY KEY) PARTITION BY RANGE (id)' \
  -c "SELECT partman.create_parent('public.scan', 'id', 'native', '10')"
upkeep='SELECT 1'
trigger eval "upkeep='SELECT partman.run_maintenance()'"
capture -c 'INSERT INTO scan VALUES (35)' -c "$upkeep" -c 'INSERT INTO scan VALUES (55)' -c 'SELECT id FROM scan ORDER BY id'
expect consistent --trust pg_partman
