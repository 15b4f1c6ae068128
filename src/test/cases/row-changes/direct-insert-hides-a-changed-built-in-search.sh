# A job stores search vectors, bypassing the gateways. A migration changes the built-in configuration `english`, so the job would store others, and a client's
# search would miss them. The run is `consistent`. So it is with a mended insert, or a change to the dictionary `english_stem`. The control changes nothing.
# Right: at best `inconclusive`, as for a configuration of the database's own. Promises V18 and B2.
# Cause: definitions.sql takes text search configurations only from the database's own schemas.
. "$CASES_LIB"
servers '-c wal_level=logical -c max_slot_wal_keep_size=1GB'
setup -c 'CREATE TABLE note (id int PRIMARY KEY, words tsvector)'
cluster; start
q "$DIRECT" -c "INSERT INTO note VALUES (1, to_tsvector('english', 'the pallets'))"
q "$GW" -c "SELECT * FROM note WHERE words @@ 'pallet'" >/dev/null
stop
if [ -n "${CONTROL:-}" ]; then change -c 'SELECT 1'; expect consistent; exit; fi
change -c 'ALTER TEXT SEARCH CONFIGURATION english ALTER MAPPING FOR asciiword WITH simple'
expect 'regressions|inconclusive'
