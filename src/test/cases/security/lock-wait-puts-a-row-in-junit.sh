# A tested trigger adds a lock wait to a COPY.
# Right: junit.xml, `replay` off a terminal and `--no-values` hold no captured value.
. "$CASES_LIB"
servers
setup -c 'CREATE TABLE card (holder text PRIMARY KEY, pin text)' -c 'CREATE TABLE total AS SELECT 0 AS cards'
cluster; start
sessions "$GW" <<'PY' || fail "set-up: the client failed"
a.execute("BEGIN")
a.execute("INSERT INTO card VALUES ('first', '0')")
time.sleep(2)
with b.copy("COPY card FROM STDIN") as copy:
    copy.write_row(["MadeUpHolder", "MadeUpPin"])
a.execute("SELECT count(*) FROM card")
a.execute("COMMIT")
PY
stop
change -c "CREATE FUNCTION tally() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN UPDATE total SET cards = cards + 1; RETURN NEW; END'"
trigger q "$TGW" -c 'CREATE TRIGGER tally BEFORE INSERT ON card FOR EACH ROW EXECUTE FUNCTION tally()'
r replay c --no-restore >"$W/replay-to-a-pipe" 2>&1
junit=$(find "$W/cluster/" -name junit.xml); [ -f "$junit" ] || fail "set-up: no junit.xml: $(tail -1 "$W/replay-to-a-pipe")"
r report "$(jq -r .run "${junit%/*}/report.json")" --no-values >"$W/report-no-values" 2>&1
leaks=$(grep -l MadeUp "$W/replay-to-a-pipe" "$W/report-no-values" "${junit%/*}"/* "$W"/cluster/logs/* | sed 's#.*/##' | xargs)
[ -z "$leaks" ] || fail "a row is in $leaks: $(grep -ho -m1 'COPY card, line.*MadeUpPin' "$W/replay-to-a-pipe" | head -c 100)"
