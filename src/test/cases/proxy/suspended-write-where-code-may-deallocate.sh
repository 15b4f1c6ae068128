# A trigger with dynamic SQL may deallocate the probes. Writes return rows under a row limit.
# Right: clients get what they do directly. Only a pipeline that goes on behind a suspended write may make a gap.
# Cluster: cold
. "$CASES_LIB"; . "${CASES_LIB%/*}/_same-as-direct.sh"
servers
twins <<'SQL'
CREATE TABLE stock (id serial PRIMARY KEY, qty int); INSERT INTO stock (qty) VALUES (100); CREATE TABLE job (command text);
CREATE FUNCTION run() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN EXECUTE NEW.command; RETURN NULL; END';
CREATE TRIGGER run AFTER INSERT ON job FOR EACH ROW EXECUTE FUNCTION run();
SQL
recording
same_as_direct <<'PY'
from _wire import *
wire = Wire(psycopg2.connect(URL, sslmode="disable"))
wire.say(parse("take", "UPDATE stock SET qty = qty - 1 WHERE id = 1 RETURNING qty"), parse("add", "INSERT INTO stock (qty) VALUES (1) RETURNING id"), SYNC)
for name in "take", "add":
    print(wire.say(bind("", name), execute("", 1), SYNC), wire.say(*[bind("", name), execute("", 2)] * 3, SYNC))
print(wire.say(bound("UPDATE stock SET qty = 1 / 0 * qty RETURNING qty"), execute("", 1), bind("", "take"), execute("", 1), SYNC))
print(wire.say(bound("UPDATE stock SET qty = 1 / (qty - 1) RETURNING qty"), execute("", 1), bind("", "take"), execute("", 1), SYNC))
PY
[ -n "${CONTROL:-}" ] || { stop; no_false_alarm; r capture start again >"$W/start.log" 2>&1 || fail "capture start: $(tail -1 "$W/start.log")"; }
same_as_direct <<'PY'
from _wire import *
wire = Wire(psycopg2.connect(URL, sslmode="disable"))
wire.say(parse("take", "UPDATE stock SET qty = qty - 1 WHERE id = 1 RETURNING qty"), SYNC)
print(wire.say(*[bind("", "take"), execute("", 1)] * 3, SYNC))
print("stored", value("SELECT qty FROM stock WHERE id = 1"))
PY
