# Right: clients get the rows and tags of a direct connection, and production stores the same.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_same-as-direct.sh"
servers
twins -c 'CREATE TABLE stock (id int PRIMARY KEY, qty int); INSERT INTO stock VALUES (1, 100)'
recording
same_as_direct <<'PY'
from _wire import *
wire = Wire(psycopg2.connect(URL, sslmode="disable"))
wire.say(parse("take", "UPDATE stock SET qty = qty - 1 WHERE id = 1 RETURNING qty"), SYNC)
print(wire.say(*[bind("", "take"), execute("", 1)] * 3, SYNC))
print("stored", value("SELECT qty FROM stock"))
PY
