# A capture of the store replays, also in slices, after it has been packed, deleted and unpacked under another name.
. "$CASES_LIB"
store
q "$GW" -c 'CREATE TABLE t (id int PRIMARY KEY, n int)' -c 'INSERT INTO t VALUES (1, 0)'
r capture start first >/dev/null 2>&1 || fail "set-up: no start"
repeat 20 'UPDATE t SET n = n + @; SELECT n FROM t' | q "$GW" >/dev/null
{ r capture stop first && r capture pack first "$W/file" --unencrypted && r capture delete first && r capture unpack "$W/file" --as c; } >"$W/out" 2>&1 ||
  fail "$(tail -1 "$W/out")"
expect consistent
expect consistent --slices 2
