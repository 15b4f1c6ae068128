# A packed capture is encrypted, and replays after it has been deleted and unpacked: its base, COPY data, row changes and cuts.
# A wrong passphrase, or a file that is damaged, cut or too long, is refused and leaves nothing behind.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_exits.sh"
servers '-c wal_level=logical -c max_slot_wal_keep_size=1GB'
setup -c 'CREATE TABLE marked_table AS SELECT id, md5(id::text) FROM generate_series(1, 20000) AS id; ALTER TABLE marked_table ADD PRIMARY KEY (id)'
cluster; start
seq 20001 30000 | q "$GW" -c 'COPY marked_table (id) FROM STDIN'
setup -c 'DELETE FROM marked_table WHERE id = 1'
q "$GW" -c 'SELECT sum(id) FROM marked_table' >/dev/null
stop
shown=$(r capture show c --json)

exits 2 r capture pack c "$W/secret"
exits 0 r capture pack c "$W/plain" --unencrypted
export REPRISE_PASSPHRASE=sesame
exits 0 r capture pack c "$W/secret"
grep -q marked_table "$W/plain" && ! grep -q marked_table "$W/secret" || fail "the file is not encrypted"
[ "$(stat -c %a "$W/secret")" = 600 ] || fail "others may read the file"
exits 2 r capture unpack "$W/secret"
exits 0 r capture delete c

REPRISE_PASSPHRASE='' exits 2 r capture unpack "$W/secret"
REPRISE_PASSPHRASE=barley exits 3 r capture unpack "$W/secret"
for file in plain secret; do
  for edit in 'data[:-1]' 'data + b"x"' 'data[:99999] + bytes([data[99999] ^ 1]) + data[100000:]'; do
    "$PY" -c "import sys; data = sys.stdin.buffer.read(); sys.stdout.buffer.write($edit)" <"$W/$file" >"$W/bad"
    exits 3 r capture unpack "$W/bad"
    grep -q damaged "$W/out" || fail "of $edit in $file it says: $(tail -1 "$W/out")"
  done
done
[ "$(r capture list | grep -vc 'There are no captures')" = 0 ] || fail "something was left: $(r capture list)"

[ "$(r capture unpack "$W/secret" --json)" = "$shown" ] || fail "it was $shown, and is $(r capture show c --json)"
exits 0 r capture verify c
expect consistent
expect consistent --slices 2
