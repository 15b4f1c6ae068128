# A run on PostgreSQL is stopped under an earlier release, and the cluster is upgraded.
# Right: `--resume` is refused with the way on, and a new replay gives a verdict. Promise R12.
. "$CASES_LIB"
new=$REPRISE REPRISE=$(old_release b4a0cc3)/reprise
servers '-c wal_level=logical -c max_slot_wal_keep_size=256MB'
setup -c 'CREATE TABLE t (id int PRIMARY KEY)'
capture < <(repeat 40 'INSERT INTO t VALUES (@)')
expect inconclusive --until 50
REPRISE=$new
{ r down && r up; } >"$W/up.log" 2>&1 || fail "set-up: $(tail -1 "$W/up.log")"
expect refused --resume
jq -e '.reason | contains("an earlier release began") and contains("without --resume")' "$W/run.json" >/dev/null || fail "no way on: $(cat "$W/run.json")"
expect consistent
