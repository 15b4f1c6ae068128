# An insert with a row limit adds no row, and new code in it reads its sequence's last value. Right: it succeeds, as it does directly.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_same-as-direct.sh"
servers
twins <<'SQL'
CREATE TABLE alerts (id serial, relation text); INSERT INTO alerts (relation) VALUES ('earlier');
CREATE FUNCTION peek() RETURNS bigint LANGUAGE sql AS 'SELECT 0';
SQL
recording
same_as_direct <<'PY'
from _wire import *
connect().execute("CREATE OR REPLACE FUNCTION peek() RETURNS bigint LANGUAGE sql AS $$ SELECT pg_sequence_last_value('alerts_id_seq') $$")
insert = "INSERT INTO alerts (relation) SELECT 'nearly full' WHERE peek() > 1000 RETURNING id"
for sql in insert, f"WITH added AS ({insert}) SELECT count(*) FROM added":
    for times in 1, 2:
        wire = Wire(psycopg2.connect(URL, sslmode="disable"))
        print(wire.say(parse("alert", sql), *[bind("", "alert"), execute("", 1)] * times, SYNC))
PY
