# Each of a session's transactions asks for the value that the one before it drew, and draws the next. So no cut may lie between any two.
# Right: the cut moves back to before the first draw, and the stretch is consistent. With CONTROL=1 the replay is whole.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_verdicts.sh"
servers "$ROWS"
setup -c 'CREATE TABLE link (id serial PRIMARY KEY, note text); CREATE TABLE marker ()'
capture <<SQL
TABLE link;
INSERT INTO link (note) VALUES ('first');
$(repeat 2 "BEGIN; SELECT currval('link_id_seq'); INSERT INTO link (note) VALUES ('next'); COMMIT")
BEGIN; TABLE marker; SELECT currval('link_id_seq'); COMMIT;
SQL
cut=$(r capture export c 2>/dev/null | grep -n marker | head -1 | cut -d: -f1)
[ -n "$cut" ] || fail "set-up: no marker"
expect consistent $(when "--from $cut" '')
