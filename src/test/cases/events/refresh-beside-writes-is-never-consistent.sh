# Materialized views that are refreshed through a gateway while others write can give `consistent`, at least with every difference allowed.
. "$CASES_LIB"
servers '-c wal_level=logical -c max_slot_wal_keep_size=1GB'
setup -c 'CREATE TABLE parcel (id int PRIMARY KEY)'
repeat 12 'CREATE MATERIALIZED VIEW tally@ AS SELECT 1 AS id, count(*) FROM parcel; CREATE UNIQUE INDEX ON tally@ (id)' | setup
cluster
start
beside=False
trigger eval beside=True
sessions "$GW" <<PY
refresh = threading.Thread(target=lambda: [a.execute(f"REFRESH MATERIALIZED VIEW CONCURRENTLY tally{i}") for i in range(1, 13)])
refresh.start()
n = 0
while $beside and refresh.is_alive():
    b.execute("INSERT INTO parcel VALUES (%s)", (n := n + 1,))
refresh.join()
b.execute("SELECT count(*) FROM parcel")
PY
stop
expect consistent --allow-undecidable 100
