# A client alters a table ten times a second, and the schema's dump takes over half a second. `capture start` gives up. Right: it starts.
# Promise: C1 ("start and stop work under load"). CONTROL=1 alters nothing.
# Cause: pg_dump describes objects as they are now, so it needs a time with no change. A start holds clients back for half a second at most.
. "$CASES_LIB"
servers
setup -c 'CREATE TABLE t (n int)'
cluster
mkdir "$W/bin"
printf '#!/bin/sh\nsleep 1\nexec %s "$@"\n' "$(command -v pg_dump)" >"$W/bin/pg_dump"
chmod +x "$W/bin/pg_dump"
alter() { until [ -e "$W/done" ]; do echo "ALTER TABLE t ADD m int; ALTER TABLE t DROP m;"; sleep 0.1; done | q "$GW"; }
trigger alter &
PATH=$W/bin:$PATH r capture start c --wait 5 >"$W/start.log" 2>&1
status=$?
touch "$W/done"
wait
[ $status = 0 ] || fail "capture start: $(tail -1 "$W/start.log")"
