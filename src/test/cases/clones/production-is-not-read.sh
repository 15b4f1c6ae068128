# A start with --no-copy and its stop read no row of a logged table. Without row changes the start is refused.
# A clone that is adopted in place, at the printed LSN, serves one replay.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_clones.sh"
archiving_servers; accounts
setup -c 'CREATE TABLE big (id serial PRIMARY KEY); INSERT INTO big SELECT FROM generate_series(1, 1000)' \
  -c 'CREATE TABLE parts (id serial, n int) PARTITION BY LIST (n); CREATE TABLE lasting PARTITION OF parts FOR VALUES IN (1)' \
  -c 'CREATE UNLOGGED TABLE fleeting PARTITION OF parts DEFAULT; INSERT INTO parts (n) VALUES (1), (2)'
backup; cluster
r capture start c --no-copy --no-row-changes >"$W/start.log" 2>&1
[ $? = 3 ] || fail "a start without row changes said: $(tail -1 "$W/start.log")"
start_without_copy; work; q "$GW" -c 'TABLE fleeting' >/dev/null; stop
alone() { [ "$(q "$DIRECT" -c "SELECT count(*) FROM pg_stat_activity WHERE application_name ~ '^reprise .* (read|dump)'")" = 0 ]; }
await alone
rows=$(q "$DIRECT" -c "SELECT sum(seq_tup_read + coalesce(idx_tup_fetch, 0)) FROM pg_stat_user_tables WHERE relname IN ('big', 'lasting')")
[ "$rows" = 0 ] || fail "$rows rows were read"
r capture show c --json | jq -e .row_changes >/dev/null || fail "it shows no row changes"
recover lsn "$(recover_to lsn)"
adopt --in-place
expect consistent --no-restore
expect refused --no-restore
expect refused
