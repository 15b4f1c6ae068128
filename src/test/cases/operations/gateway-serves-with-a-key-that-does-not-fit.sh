# The SQL port's certificate is renewed, and its key is still the old one. CONTROL=1 keeps the pair.
# Right: `up` fails and names the file, or clients are served.
. "$CASES_LIB"
servers
pair() { openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=localhost -keyout "$1" -out "$2" 2>/dev/null; }
first_up --production "$DIRECT"
r down >/dev/null
mkdir "$W/cluster/certs"; pair "$W/cluster/certs/sql_port.key" "$W/cluster/certs/sql_port.crt"
trigger pair "$W/new.key" "$W/cluster/certs/sql_port.crt"
r up >"$W/up.log" 2>&1 || { grep -q sql_port "$W/up.log" && exit 0; fail "up: $(tail -1 "$W/up.log")"; }
said=$(q "$GW?sslmode=require" -c 'SELECT 1' 2>&1) || fail "up exited 0, and a client gets: $said"
