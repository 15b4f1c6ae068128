# A complete capture with row changes has a COPY, and one piece of its data is damaged on every recorder that has it. With CONTROL=1 none is.
# Right: a whole replay is refused, and a stretch that reaches it is `inconclusive`. Both name the piece. The COPY has not crashed the server. Promises C12, B3.
. "$CASES_LIB"
servers '-c wal_level=logical -c max_slot_wal_keep_size=1GB'
setup -c 'CREATE TABLE big (a text)'
# The table keeps no row, so that the COPY's piece is the only large part of the capture.
head -c 2000000 /dev/urandom | base64 -w 1000 >"$W/data"
capture -c "\\copy big FROM $W/data WHERE a = ''" -c 'SELECT count(*) FROM big'
for file in $(find "$W"/cluster/nodes/recorder-* -type f -size +1000k); do
  trigger dd if=/dev/zero of="$file" bs=1 seek=700000 count=8 conv=notrunc status=none
done
names_it() {
  expect "$([ -n "${CONTROL:-}" ] && echo consistent || echo "$1")" "${@:2}"
  [ -n "${CONTROL:-}" ] || jq -e '.reason | test("no good copy is left of postgres/copy/")' "$W/run.json" >/dev/null || fail "the reason is: $(jq -r .reason "$W/run.json")"
}
names_it refused
names_it refused --slices 2
names_it inconclusive --from 1
