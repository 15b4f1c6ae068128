# An earlier release's `capture stop` is killed once it has ordered the capture, and so are the nodes. The new build starts them, and repeats the stop.
# Right: it says which build must finish the stop, that works, and the new one replays the capture. Promise C7.
. "$CASES_LIB"
new=$REPRISE old=$(old_release b4a0cc3)/reprise REPRISE=$old
up_with() { REPRISE=$1 && r up >"$W/up.log" 2>&1 || fail "set-up: $(tail -1 "$W/up.log")"; }
switch_to() { r down --allow-gap >/dev/null 2>&1; up_with "$1"; }
servers
setup -c 'CREATE TABLE t (id int PRIMARY KEY)'
cluster
recorder=$(node recorder-1 dir)
has_stored() { grep -rqa --include='*durable*' "$1" "$(dirname "$recorder")"/recorder-?; }
is_deleted() { ! has_stored postgres/; }
before_finish() { jobs -pr | xargs -r kill -9; }
signal() { [ -n "$(jobs -pr)" ] && kill "-$1" "$stopping"; }
# The stop runs in short steps, so that it seldom gets far past that moment.
kill_once_ordered() {
  start
  repeat 10 'INSERT INTO t VALUES (@)' | q "$GW"
  "$REPRISE" capture stop c >"$W/first-stop.log" 2>&1 &
  stopping=$!
  await has_stored postgres/answers
  while signal STOP && ! has_stored postgres/needs; do
    signal CONT
    sleep 0.01
  done
  signal KILL
  await has_ended "$stopping"
  has_stored postgres/needs && ! has_stored postgres/closing
}
tries=1
until kill_once_ordered; do
  [ $((++tries)) -le 6 ] || fail "set-up: the stop had finished each time"
  stop
  r capture delete c >/dev/null || fail "set-up: the capture stays"
  await is_deleted
  setup -c 'TRUNCATE t'
done

crash $(r status --json | jq .nodes[].pid)
up_with "$new"
r capture stop c >"$W/stop.log" 2>&1
[ $? = 4 ] && grep -q 'with that build' "$W/stop.log" || fail "no way on: $(tail -1 "$W/stop.log")"
switch_to "$old"
stop
switch_to "$new"
expect consistent
