# An earlier release captures tables with stored generated columns, and so leaves those values out. With CONTROL=1 none is generated.
# Right: this release restores and replays it, and the test server does not crash. Promise O12.
. "$CASES_LIB"
servers
generated=; trigger eval 'generated="GENERATED ALWAYS AS (qty * price) STORED"'
setup <<SQL
CREATE TABLE line (id int PRIMARY KEY, qty int, price int, total int $generated);
CREATE TABLE past (id int, qty int, price int, total int $generated) PARTITION BY RANGE (id);
CREATE TABLE past_1 PARTITION OF past DEFAULT;
INSERT INTO line (id, qty, price) VALUES (1, 2, 3);
INSERT INTO past (id, qty, price) VALUES (1, 4, 5);
SQL
new=$REPRISE REPRISE=$(old_release b4a0cc3)/reprise
capture -c 'SELECT * FROM line' -c 'UPDATE past SET qty = 6 RETURNING total'
REPRISE=$new
{ r down && r up; } >"$W/up.log" 2>&1 || fail "set-up: $(tail -1 "$W/up.log")"
r restore c >"$W/restore.log" 2>&1
! grep 'terminated by signal' "$W/test.log" || fail "the restore crashed the test server"
expect consistent
