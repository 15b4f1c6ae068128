# A new name outlasts a power loss only if its folder is synced. The JVM's flight recorder lists what `capture pack` syncs.
# Right: the pack, and then its folder. Promise C23.
. "$CASES_LIB"
servers
setup -c 'CREATE TABLE t (id int PRIMARY KEY)'
capture -c 'INSERT INTO t VALUES (1)'
mkdir "$W/disk"
JDK_JAVA_OPTIONS="-XX:StartFlightRecording=filename=$W/syncs.jfr,settings=none,+jdk.FileForce#enabled=true" \
  r capture pack c "$W/disk/c.pack" --unencrypted >"$W/pack.log" 2>&1 || fail "set-up: $(tail -1 "$W/pack.log")"
synced=$("$(dirname "$(tools/find-java)")/jfr" print --json "$W/syncs.jfr" | jq -r '.recording.events | map(.values) | sort_by(.startTime) | .[].path' | grep -F "$W/disk" | xargs)
[[ $synced == "$W/disk/c.pack."*".part $W/disk" ]] || fail "it synced only: $synced"
