# One statement draws twice from a sequence that cycles, and gets its last value and then 2, since another session took the 1 in between.
# The replay hands it 1 and 2: `regressions` on an unchanged server. In the control the other session draws afterwards.
# Right: no mismatch. Promises B3 and V1.
# Cause: Values.recoverDraws takes an unknown earlier position for 0, so any N draws that end at N count as one run from 1.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_interleaving.sh"
servers
setup <<'SQL'
CREATE SEQUENCE label MAXVALUE 9999 CYCLE;
SELECT setval('label', 9998);
SQL
clients <<'PY'
start()
other = behind(a, "SELECT nextval('label'), pg_sleep(2), nextval('label')")
if not TRIGGER: other.join()
run(b, "SELECT nextval('label')")
other.join()
PY
no_false_alarm 1
