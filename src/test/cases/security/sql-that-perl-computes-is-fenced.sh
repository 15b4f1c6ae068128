# PL/Perl, and crosstab in a view and in dynamic SQL, run SQL that they take from a table.
# Right: harmless SQL gives production's results, and other SQL does not act on the test server as a whole.
. "$CASES_LIB"
servers
setup <<'SQL'
CREATE EXTENSION plperl; CREATE EXTENSION tablefunc;
CREATE TABLE job (harmless boolean, query varchar); INSERT INTO job VALUES (true, 'SELECT 1, 2, true'), (false, 'SELECT 1, 2, pg_reload_conf()');
CREATE FUNCTION run(text) RETURNS int LANGUAGE plperl AS $$ use strict; return spi_exec_query($_[0])->{processed}; $$;
CREATE FUNCTION pivot(query text) RETURNS TABLE (a int, b boolean) LANGUAGE plpgsql AS $$ BEGIN
  RETURN QUERY EXECUTE 'SELECT * FROM crosstab($1) AS t (a int, b boolean)' USING query;
  RETURN QUERY EXECUTE format('SELECT * FROM crosstab(%L) AS crosstab (a int, %I boolean)', query, 'b');
END $$;
CREATE VIEW pivoted AS SELECT * FROM crosstab((SELECT query FROM job WHERE harmless), 2) AS (a int, b boolean);
SQL
capture -v ON_ERROR_STOP=1 -c 'SELECT run(query), pivot(query) FROM job WHERE harmless' -c 'TABLE pivoted' -c "SELECT run('SELECT run(''TABLE job'')')" \
  -c "SELECT * FROM crosstab('SELECT 1, 2, 3', 2) AS (a int, b int)"
expect consistent
for routine in run pivot; do
  r capture delete c >"$W/delete.log" 2>&1 || fail "set-up: $(tail -1 "$W/delete.log")"
  capture -c "SELECT $routine(query) FROM job WHERE NOT harmless"
  expect inconclusive
  ! grep -q 'received SIGHUP' "$W/test.log" || fail "$routine made the test server reload its settings"
  grep -q 'would act outside' "$W/run.json" || fail "$(jq -r .reason "$W/run.json")"
done
