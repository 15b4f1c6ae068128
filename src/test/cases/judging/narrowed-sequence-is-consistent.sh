# A job draws from a sequence, bypassing the gateways, beyond a MAXVALUE that the test database is then given. Its rows are applied,
# so nothing meets the bound, and the replay is `consistent`. Right: at best `inconclusive`. A wider range stays `consistent`. Promises V11, V18.
# Cause: nothing compared the range of a sequence that does not cycle.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_interleaving.sh"
servers '-c wal_level=logical -c max_slot_wal_keep_size=1GB'
setup -c 'CREATE TABLE parcel (id serial PRIMARY KEY, label int GENERATED ALWAYS AS IDENTITY (INCREMENT -1))'
cluster; start
q "$GW" -c 'INSERT INTO parcel DEFAULT VALUES'
setup -c 'INSERT INTO parcel SELECT FROM generate_series(1, 20)'
q "$GW" -c 'SELECT count(*) FROM parcel' >/dev/null
stop
for narrowing in 'parcel_id_seq MAXVALUE 10' 'parcel_label_seq MINVALUE -10'; do
  noticed -c "ALTER SEQUENCE $narrowing"
  trigger grep -q "${narrowing%% *} was narrowed" "$W/run.json" || fail "the verdict does not name the sequence"
done
change -c 'ALTER SEQUENCE parcel_id_seq AS bigint'; expect consistent
