# `certs` runs where the hosts' certificates are, but the authority's files are gone, or its key is another authority's.
# Right: it refuses and changes nothing, since the other nodes would turn the renewed hosts away. Promise: E6.
. "$CASES_LIB"
trap 'rm -rf "$W"' EXIT
for folder in cluster other; do
  mkdir "$W/$folder"
  cp docs/examples/cluster.toml "$W/$folder"
  r certs --cluster "$W/$folder" >"$W/certs.log" 2>&1 || fail "set-up: $(tail -1 "$W/certs.log")"
done
cd "$W/cluster/certs" || fail "set-up: no certs folder"
refused() {
  before=$(cksum ./*)
  r certs >"$W/certs.log" 2>&1
  code=$?
  [ $code = 2 ] && [ "$before" = "$(cksum ./*)" ] || fail "$1: certs exited $code"
}
cp "$W/other/certs/cluster_ca.key" .
refused "another authority's key"
rm cluster_ca.*
refused "no authority"
