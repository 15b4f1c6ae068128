# A job empties its table 3,000 times with RESTART IDENTITY, and each time a sequence is gone. CONTROL=1 leaves RESTART IDENTITY out.
# Right: the heap does not grow with them. Promise: S5.
. "$CASES_LIB"
store
jcmd=$(dirname "$("$(dirname "$REPRISE")/tools/find-java")")/jcmd
pid=$(node production-store-1 pid)
entries() { "$jcmd" "$pid" GC.class_histogram | awk '$4 == "java.util.TreeMap$Entry" { print $2 }'; }
q "$GW" -c 'CREATE TABLE staging (id serial PRIMARY KEY, n int)' || fail "set-up: no table"
before=$(entries)
repeat 3000 "INSERT INTO staging (n) VALUES (@); TRUNCATE staging $(trigger echo RESTART IDENTITY)" | q "$GW" -v ON_ERROR_STOP=1 || fail "set-up: the job failed"
after=$(entries)
[ -n "$before" ] && [ -n "$after" ] || fail "set-up: no histogram"
[ $((after - before)) -lt 2000 ] || fail "the node keeps $((after - before)) more entries"
