# Found with maplibre/martin 1630: one read-only query with PostGIS's ST_Collect, and after it plain reads of a table that nobody writes.
# Right: a changed function in those plain reads is a regression.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_verdicts.sh"
extended; servers "${OPTIONS-$ROWS}"
setup -c 'CREATE EXTENSION postgis' -c 'CREATE TABLE plot (id int PRIMARY KEY, shape geometry); INSERT INTO plot SELECT g, ST_MakeEnvelope(g, 0, g + 2, 1) FROM generate_series(1, 5) g' \
  -c 'CREATE TABLE meter (id int PRIMARY KEY, units int); INSERT INTO meter SELECT g, g FROM generate_series(1, 9) g' -c 'CREATE FUNCTION tariff(int) RETURNS int LANGUAGE sql IMMUTABLE RETURN $1 * 2'
{ trigger echo 'SELECT ST_Area(ST_Collect(shape)) FROM plot;'; repeat 9 'SELECT tariff(units) FROM meter WHERE id = @'; } >"$W/load.sql"
capture -f "$W/load.sql"; grep caveat "$W/stop.log"
caught -c 'CREATE OR REPLACE FUNCTION tariff(int) RETURNS int LANGUAGE sql IMMUTABLE RETURN $1 * 3'
