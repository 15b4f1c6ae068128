# Right: with `values = "hidden"` in cluster.toml, no report and no output has a captured value, even on a terminal.
. "$CASES_LIB"
on_a_terminal() { script -qec "$REPRISE $*" /dev/null </dev/null; }
servers
setup -c 'CREATE TABLE t (k int PRIMARY KEY, v text)' -c "INSERT INTO t VALUES (1, 'sesame')"
setup -c 'CREATE FUNCTION label(text) RETURNS text IMMUTABLE RETURN $1'
first_up --production "$DIRECT" --test "$SERVER"
sed -i '1i values = "hidden"' "$W/cluster/cluster.toml"
PGAPPNAME=sesame capture -c "SELECT label(v) FROM t WHERE v = 'sesame' -- sesame" -c 'SELECT v::int FROM t' -c "UPDATE t SET v = label(v) || 'sesame'"
expect consistent --label before
change -c 'CREATE OR REPLACE FUNCTION label(text) RETURNS text IMMUTABLE RETURN $1 || 1'
{
  on_a_terminal replay c --no-restore --speed max --label after
  on_a_terminal report after --json
  on_a_terminal compare before after
  r mismatches after | tee "$W/mismatches"
  r explain after "$(jq -s '.[0].request' "$W/mismatches")"
} >"$W/output" 2>&1
grep -q REGRESSIONS "$W/output" && grep -q 'WHERE v = ' "$W/mismatches" || fail "set-up: $(tail -1 "$W/output")"
! grep -rl sesame "$W/output" "$W/cluster/reports" "$W/cluster/logs" || fail "a value is shown"
! grep -q 'The report has them' "$W/output" || fail "it points to values that are not there"
