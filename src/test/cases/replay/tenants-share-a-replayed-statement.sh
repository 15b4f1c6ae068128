# A session has one text under two names, one for each tenant's search path, and the tenants have their own enum types.
# With CONTROL=1 they share one. Right: `consistent`. Promises B2, B3.
. "$CASES_LIB"
servers
setup -c "CREATE SCHEMA a; CREATE SCHEMA b; CREATE TYPE a.state AS ENUM ('new'); CREATE TYPE b.state AS ENUM ('new'); CREATE TABLE a.orders (id int PRIMARY KEY, state a.state)"
columns='id int PRIMARY KEY, state a.state'
trigger declare -g columns='id int PRIMARY KEY, state b.state'
setup -c "CREATE TABLE b.orders ($columns); INSERT INTO a.orders (id, state) VALUES (1, 'new'); INSERT INTO b.orders (id, state) VALUES (1, 'new')"
cluster; start
PYTHONPATH=${CASES_LIB%/*} "$PY" - "$GW" <<'PY' || fail "set-up: the client failed"
import psycopg2, sys
from _wire import *
client, cache = Wire(psycopg2.connect(sys.argv[1], sslmode="disable")), set()
for tenant in "abab":
    client.say(simple(f"SET search_path TO {tenant}"))
    if tenant not in cache:
        client.say(parse(tenant, 'SELECT "orders".* FROM "orders" WHERE "id" = 1'), SYNC)
        cache.add(tenant)
    assert "C:SELECT 1" in client.say(bind("", tenant), execute(""), SYNC)
PY
stop
expect consistent
