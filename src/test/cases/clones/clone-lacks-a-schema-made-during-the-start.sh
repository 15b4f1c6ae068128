# A clone from the printed point is brought to the capture's start, or refused for its other schema. It gives no regression.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_clones.sh"
archiving_servers; accounts; backup; cluster
tenants() { for i in $(seq 600); do [ ! -f "$W/enough" ] || break; echo "CREATE SCHEMA tenant_$i;"; sleep 0.1; done | q "$GW"; }
trigger tenants &
maker=$!
r capture start c --no-copy --wait 10 >"$W/start.log" 2>&1
started=$?
touch "$W/enough"; wait "$maker"
[ $started = 0 ] || { grep -q tenant_ "$W/start.log" && exit 0; fail "set-up: $(tail -1 "$W/start.log")"; }
q "$DIRECT" -c "SELECT format('DROP SCHEMA %I;', nspname) FROM pg_namespace WHERE nspname ^@ 'tenant_'" | q "$GW"
work; stop
recover lsn "$(recover_to lsn)"
r adopt c >"$W/adopt.log" 2>&1
case $? in 0) expect 'consistent|inconclusive' ;; 3) ;; *) fail "set-up: $(tail -1 "$W/adopt.log")" ;; esac
