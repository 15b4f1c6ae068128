# A tile lists its features in the order of the scan, and a rebuilt GiST index has another order.
# Right: no regression on an unchanged server. The same goes for PostGIS's other aggregates and window functions.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_verdicts.sh"
extended; servers
setup -c 'CREATE EXTENSION postgis' -c 'ALTER DATABASE app SET random_page_cost = 1; ALTER DATABASE app SET enable_bitmapscan = off' \
  -c 'CREATE TABLE bench (id serial PRIMARY KEY, spot geometry(Point, 3857))'
trigger setup -c 'CREATE INDEX ON bench USING gist (spot)'
setup -c 'INSERT INTO bench (spot) SELECT ST_Point(random() * 390000, random() * 390000, 3857) FROM generate_series(1, 20000)' -c ANALYZE
tile='ST_TileEnvelope(10, 512 + @, 510)'
for shown in "ST_AsMVT(t) FROM (SELECT id, ST_AsMVTGeom(spot, $tile)" 'ST_Collect(spot) FROM (SELECT spot' 'ST_Centroid(ST_Union(spot)) FROM (SELECT spot' 'ST_Extent(spot) FROM (SELECT spot' \
  'id, ST_ClusterDBSCAN(spot, 2000, 2) OVER () FROM (SELECT *'; do repeat 5 "SELECT $shown FROM bench WHERE spot && $tile) t"; done >"$W/load.sql"
capture -f "$W/load.sql"; ! grep -m1 ERROR "$W/client.out" || fail "set-up: the client failed"
unchanged
