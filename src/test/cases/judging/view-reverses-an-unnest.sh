# A changed view gives one row's elements in reverse. Right: not `consistent`. CONTROL=1 finds that row by its key.
# Cause: only the database's own functions count as giving an order within a row.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_verdicts.sh"
servers
setup -c "CREATE TABLE parcel (id int PRIMARY KEY, label text, towns text[]); INSERT INTO parcel VALUES (1, 'L1', '{Leeds, York}')" \
  -c 'CREATE VIEW route AS SELECT id, label, unnest(towns) AS town FROM parcel'
capture -c "SELECT town FROM route WHERE $(when "label = 'L1'" 'id = 1')"
change -c 'CREATE OR REPLACE VIEW route AS SELECT id, label, unnest(ARRAY[towns[2], towns[1]]) AS town FROM parcel'
any; [ "$got" != consistent ] || fail "consistent, although the client's rows come in reverse"
