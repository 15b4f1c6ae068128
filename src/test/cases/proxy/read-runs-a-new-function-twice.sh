# Right: a client's query runs a user's function once, as it does directly.
. "$CASES_LIB"
servers
setup -c 'CREATE TABLE item (id int PRIMARY KEY, price float8); INSERT INTO item VALUES (1, 1.234); CREATE TABLE rounding (lost float8); CREATE TABLE other (n int)'
GATEWAYS=2 cluster; start
deploy=2; [ -z "${CONTROL:-}" ] || deploy=1
q "$(node "production-gateway-$deploy" url)" -c 'CREATE FUNCTION round(x float8, places int) RETURNS numeric LANGUAGE sql AS
  $$ INSERT INTO rounding VALUES (x - round(x::numeric, places)); SELECT round(x::numeric, places) $$' || fail "set-up: no function"
sessions "$(node production-gateway-1 url)" <<'PY' || fail "set-up: a client failed"
writer = threading.Thread(target=lambda: [b.execute("INSERT INTO other VALUES (1)") for _ in range(2000)])
writer.start()
for _ in range(2000):
    a.execute("SELECT round(price, 2) FROM item WHERE id = %s", [1])
writer.join()
PY
rows=$(q "$DIRECT" -c 'SELECT count(*) FROM rounding')
[ "$rows" = 2000 ] || fail "2000 calls wrote $rows rows on production"
