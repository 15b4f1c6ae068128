# Found with bravemaster3/GeoDeploy PR 84: the usual PostGIS image installs postgis_topology, which this application never uses.
# Right: a changed function in a plain ST_Intersects query is a regression, as it is without that extension.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_verdicts.sh"
extended; servers "${OPTIONS-$ROWS}"
setup -c 'CREATE EXTENSION postgis' -c 'CREATE TABLE well (id int PRIMARY KEY, depth int, spot geometry); INSERT INTO well SELECT g, g, ST_Point(g, 1) FROM generate_series(1, 9) g' \
  -c 'CREATE FUNCTION tariff(int) RETURNS int LANGUAGE sql IMMUTABLE RETURN $1 * 2'
trigger setup -c 'CREATE EXTENSION postgis_topology'
repeat 9 'SELECT id, tariff(depth) FROM well WHERE ST_Intersects(spot, ST_MakeEnvelope(0, 0, @, 2)) ORDER BY id' >"$W/load.sql"
capture -f "$W/load.sql"; grep caveat "$W/stop.log"
caught -c 'CREATE OR REPLACE FUNCTION tariff(int) RETURNS int LANGUAGE sql IMMUTABLE RETURN $1 * 3'
