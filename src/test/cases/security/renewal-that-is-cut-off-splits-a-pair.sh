# `certs` renews a host's files, and is cut off between the key and the certificate. Putting the old certificate back leaves the same files.
# Right: the two still match, so the host's nodes can start. Promise E6.
. "$CASES_LIB"
trap 'rm -rf "$W"' EXIT
mkdir "$W/cluster"
cp docs/examples/cluster.toml "$W/cluster"
renew() { r certs >"$W/certs.log" 2>&1 || fail "set-up: $(tail -1 "$W/certs.log")"; }
renew
cd "$W/cluster/certs" || fail "set-up: no certs folder"
host=$(basename "$(find . -name '*.crt' ! -name cluster_ca.crt | head -1)" .crt)
is_pair() { [ "$(openssl x509 -pubkey -noout -in "$host.crt")" = "$(openssl pkey -pubout -in "$host.key")" ]; }
cp "$host.crt" "$host.key" "$W"
renew
! cmp -s "$host.crt" "$W/$host.crt" || fail "the certificate was not renewed"
trigger cp "$W/$host.crt" .
is_pair || fail "the key is not that of the certificate"
rm "$host.key"
renew
is_pair && ! cmp -s "$host.key" "$W/$host.key" || fail "a deleted key was not replaced"
