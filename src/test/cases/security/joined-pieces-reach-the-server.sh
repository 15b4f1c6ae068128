# xpath_table and connectby join their arguments into one query. A comment that one opens and the next closes hides a call from a check of each.
# Right: a replay never acts on the test server as a whole, and plain uses of both are replayed.
. "$CASES_LIB"
servers
setup <<'SQL'
CREATE EXTENSION xml2; CREATE EXTENSION tablefunc;
CREATE TABLE docs (id int, parent int, body text); INSERT INTO docs VALUES (1, NULL, '<a>x</a>'), (2, 1, '<a>y</a>');
CREATE TABLE report (key text, document text); INSERT INTO report VALUES ('pg_reload_conf/*', '*/()::text, body');
SQL
cluster
record() {
  r capture start "$1" >"$W/start.log" 2>&1 || fail "capture start: $(tail -1 "$W/start.log")"
  q "$GW" -v ON_ERROR_STOP=1 -c "$2" >/dev/null || fail "set-up: $2"
  r capture stop "$1" >"$W/stop.log" 2>&1 || fail "capture stop: $(tail -1 "$W/stop.log")"
  r replay "$1" --json >"$W/run.json" 2>"$W/replay.log"
  jq -e ".verdict == \"$3\" and (.reason | test(\"$4\"))" "$W/run.json" >/dev/null || fail "$1: $(jq -c '[.verdict, .reason]' "$W/run.json")"
}
record plain "SELECT * FROM xpath_table('id', 'body', (SELECT 'do' || 'cs'), '/*', 'body <> ''--''') AS t (id int, a text);
  SELECT * FROM connectby('public.\"docs\"', 'id', 'parent', '1', 0, '/') AS t (id int, parent int, level int, branch text)" consistent ''
record c "SELECT * FROM xpath_table((SELECT key FROM report), (SELECT document FROM report), 'docs', '/a', 'true') AS t (id text, a text)" inconclusive 'joins SQL'
record written "SELECT * FROM xpath_table('pg_reload_conf/*', '*/()::text, body', 'docs', '/a', 'true') AS t (id text, a text)" inconclusive 'joins SQL'
! grep -q 'received SIGHUP' "$W/test.log" || fail "the replay made the test server reload its settings"
