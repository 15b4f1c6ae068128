# patroni/patroni 789: in strict mode, Patroni sets synchronous_standby_names to '*' when the last standby goes, so that no commit is confirmed.
# Right: no client is told of a commit, as without a capture.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_verdicts.sh"
servers "$ROWS"
setup -c 'CREATE TABLE payment (id serial PRIMARY KEY)'
cluster
for try in $(seq "$(when 12 3)"); do
  r capture start "c$try" $(when '' --no-row-changes) >"$W/start.log" 2>&1 || fail "capture start: $(tail -1 "$W/start.log")"
  sleep "0.$((RANDOM % 10))"
  sessions "$DIRECT" >"$W/told" <<'P' || fail "set-up: the client failed"
def standbys(names):
    a.execute(f"ALTER SYSTEM SET synchronous_standby_names = '{names}'"); a.execute('SELECT pg_reload_conf()')
told = []
def pay():
    b.execute('INSERT INTO payment DEFAULT VALUES'); told.append(1)
standbys('*')
while b.execute('SHOW synchronous_standby_names').fetchone()[0] != '*': pass
time.sleep(0.05)
payer = threading.Thread(target=pay); payer.start()
waited = False
for _ in range(400):
    waited |= bool(a.execute("SELECT FROM pg_stat_activity WHERE wait_event = 'SyncRep'").rowcount)
    time.sleep(0.01)
print('told' if told and waited else 'early' if told else 'waits')
standbys(''); payer.join()
P
  r capture abort "c$try" >/dev/null 2>&1
  echo "try $try: $(cat "$W/told")"
  [ "$(cat "$W/told")" != told ] || fail "a commit that waited for a standby was confirmed, and there is no standby"
done
