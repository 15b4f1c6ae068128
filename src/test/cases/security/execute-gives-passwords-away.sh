# A password is an argument of EXECUTE, or is bound with its quotes. It is in the capture, and `explain` prints it.
# Right: a capture holds none, and other arguments are kept. Promise E7.
# Cause: a gateway did not join an EXECUTE's arguments to its statement, and took the quotes off bound values.
. "$CASES_LIB"
servers
for url in "$DIRECT" "$SERVER"; do q "$url" -c 'CREATE ROLE clerk'; done
setup -c 'CREATE FUNCTION run(command text) RETURNS void LANGUAGE plpgsql AS $$ BEGIN EXECUTE command; END $$'
cluster
sessions "$GW" <<'PY' || fail "set-up: the client failed"
import os, subprocess
a.execute("PREPARE early (text) AS SELECT run(format('ALTER ROLE clerk PASSWORD %L', $1))")
a.execute("PREPARE early_sum (text) AS SELECT run('ALTER ROLE clerk PASSWORD ' || $1)")
subprocess.run([os.environ["REPRISE"], "capture", "start", "c"], check=True, capture_output=True)
a.execute("PREPARE own (text) AS SELECT run(format('SELECT %L AS password', $1))")
a.execute("EXECUTE own('own-argument')")
a.execute("EXECUTE early('secret-of-early')")
a.execute("EXECUTE early_sum('''secret-of-earlysum''')")
a.execute("PREPARE p (text) AS SELECT run(format('ALTER ROLE clerk PASSWORD %L', $1))")
a.execute("EXECUTE p('secret-of-format')")
a.execute("EXPLAIN ANALYZE EXECUTE p('secret-of-explain')")
a.execute("PREPARE sum (text, text) AS SELECT run('ALTER ROLE ' || $2 || ' PASSWORD ' || $1)")
a.execute("EXECUTE sum(quote_literal('secret-of-sum'), 'clerk')")
a.execute("SELECT run('ALTER ROLE clerk PASSWORD ' || %s)", ["'secret-of-bound'"])
a.execute("SELECT run('ALTER ROLE clerk PASSWORD $$secret-of-dollars$$')")
a.execute("DEALLOCATE p")
a.execute("PREPARE p (text) AS SELECT length($1)")
a.execute("EXECUTE p('own-successor')")
a.execute("CREATE FUNCTION renew(word text) RETURNS void LANGUAGE plpgsql AS $$ BEGIN EXECUTE format('ALTER ROLE clerk PASSWORD %L', word); END $$")
b.execute("SELECT renew('secret-of-new')")
b.execute("PREPARE p (text) AS SELECT renew($1)")
b.execute("EXECUTE p('secret-of-newprepared')")
b.execute("SELECT 'own-last'")
PY
stop
expect 'consistent|inconclusive'
# The beginnings and ends of sessions have numbers too.
seq "$(r capture show c --json | jq '.requests + 2 * .sessions')" | xargs -n1 -P4 "$REPRISE" explain --json "$(jq -r .run "$W/run.json")" >"$W/explained" 2>&1
for own in argument successor last; do grep -q "own-$own" "$W/explained" || fail "own-$own is not in the capture"; done
! grep -q secret-of "$W/explained" || fail "the capture holds $(grep -o 'secret-of-[a-z]*' "$W/explained" | sort -u | xargs)"
jq -e '.mismatches == 0 and .final_state != null' "$W/run.json" >/dev/null || fail "$(jq -r .reason "$W/run.json")"
