# An index's function got a GRANT after the index was built, and another function was replaced before a REINDEX. No index is outdated.
# Right: a change is `regressions` at once. A function that the index's own calls is replaced afterwards: `inconclusive`, naming both. Promise B3.
. "$CASES_LIB"
servers; setup <<'SQL'
CREATE FUNCTION width() RETURNS int LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN 5; END';
CREATE FUNCTION zone(n int) RETURNS int LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN n / public.Width(); END';
CREATE FUNCTION price() RETURNS int LANGUAGE sql AS 'SELECT 1';
CREATE TABLE t AS SELECT n FROM generate_series(1, 10000) n; CREATE INDEX by_zone ON t (zone(n));
CREATE OR REPLACE FUNCTION width() RETURNS int LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN 10; END';
REINDEX INDEX by_zone; REVOKE ALL ON FUNCTION zone FROM PUBLIC; ANALYZE t;
SQL
capture -c 'SELECT price()'
change -c "CREATE OR REPLACE FUNCTION price() RETURNS int LANGUAGE sql AS 'SELECT 2'"; expect regressions
r capture delete c >/dev/null 2>&1 || fail "set-up: the capture was not deleted"
setup -c "CREATE OR REPLACE FUNCTION width() RETURNS int LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN 20; END'"
capture -c 'SELECT count(*) FROM t WHERE zone(n) = 5'
expect inconclusive
grep -q 'by_zone, which is older than the function .*width' "$W/run.json" || fail "the verdict does not name the index"
