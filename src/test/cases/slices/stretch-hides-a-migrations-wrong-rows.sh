# A stretch has a transaction that changes the schema and stores what version 18 computes otherwise: 15 gives 0, and 18 gives -2.
# Right: it is not `consistent`, and says why. A stretch whose migration 18 gets right is `consistent`. Promise R5.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_verdicts.sh"
NEW=$P18
servers "$ROWS"
setup <<'SQL'
CREATE TABLE invoice (id int PRIMARY KEY, late interval, quarter int, due timestamptz, rate float8, scan bytea);
INSERT INTO invoice VALUES (1, '-5 months', 9, '2020-01-02 03:04+05', 0.1, '\x01');
CREATE TABLE log (quarter int); CREATE TABLE terms AS SELECT late FROM invoice; CREATE TABLE marker ();
ALTER DATABASE app SET timezone = 'Asia/Tokyo'; ALTER DATABASE app SET intervalstyle = iso_8601;
SQL
capture <<'SQL'
TABLE marker;
BEGIN; ALTER TABLE invoice ADD note text DEFAULT ''; UPDATE invoice SET note = initcap('paid'); INSERT INTO log VALUES (1); CREATE INDEX ON invoice (note); COMMIT;
BEGIN; UPDATE invoice SET quarter = 3; ALTER TABLE invoice ALTER quarter TYPE bigint USING quarter * 100; COMMIT;
TABLE marker;
BEGIN; CREATE INDEX ON invoice (quarter); UPDATE invoice SET quarter = extract(quarter FROM late); COMMIT;
TABLE marker;
UPDATE invoice SET quarter = 0;
BEGIN; CREATE INDEX ON log (quarter); INSERT INTO log SELECT extract(quarter FROM late) FROM invoice; COMMIT;
TABLE marker;
ALTER TABLE terms ALTER late TYPE int USING extract(quarter FROM late);
TABLE marker;
SELECT 1;
SQL
mapfile -t marks < <(r capture export c 2>/dev/null | grep -an marker | cut -d: -f1)
[ ${#marks[@]} = 5 ] || fail "set-up: ${#marks[@]} markers"
stretch() {
  expect "$2" --from "${marks[$1]}" --until "${marks[$1 + 1]}"
  jq -e --arg words "${3:-}" '.reason // "" | contains($words)' "$W/run.json" >/dev/null || fail "the reason lacks '$3': $(summary)"
}
stretch 0 consistent
stretch 1 inconclusive 'public.invoice (id ='
stretch 2 inconclusive 'public.log (quarter ='
stretch 3 inconclusive 'stored in a slice'
