# Root runs `certs`, `up` or `node` on the cluster folder of a service user, whose nodes then cannot read their files.
# Right: exit 2, with the owner's name and no file of root's. Root can still look at the cluster and stop it.
. "$CASES_LIB"
trap finish EXIT
mkdir -p "$W"/{release/tools,cluster}
cp -r reprise target/launcher/{reprise.jar,lib} "$W/release"; cp tools/find-java "$W/release/tools"
chmod -R a+rX "$W"; chown postgres "$W/cluster"
up_as_user() { pg env REPRISE_CLUSTER="$W/cluster" JAVA_HOME="${JAVA_HOME:-}" "$W/release/reprise" up "$@" >"$W/up.log" 2>&1 || fail "up: $(tail -1 "$W/up.log")"; }
refused() {
  timeout 100 "$REPRISE" "$@" >"$W/root.log" 2>&1
  status=$? left=$(find "$W/cluster" -user root | head -1)
  [ -z "$left" ] || fail "$1 left root's $left"
  [ $status = 2 ] && grep -q 'belongs to postgres' "$W/root.log" || fail "$1 ended with $status: $(tail -1 "$W/root.log")"
}
layout=(--base-port "$PORT" --gateways 1 --agents 1 --planners 1)
refused up "${layout[@]}"
up_as_user "${layout[@]}"
[ "$(node recorder-1 pid)" -gt 0 ] || fail "root gets no status"
r down >"$W/down.log" 2>&1 || fail "down: $(head -1 "$W/down.log")"
refused certs
refused up
refused node recorder-1
up_as_user
