# Without row changes, random values taint both rows of each table. A statement then replaces one row, a part of a value, or nothing.
# Right: what is left stays tainted, so the unchanged server gives no mismatch.
. "$CASES_LIB"
servers
# scene KEY_TYPE KEY KEY VALUE_TYPE VALUE STATEMENT [DEFINITION]: @ stands for the scene's table.
scene() {
  local table=t$((++scenes))
  echo "CREATE TABLE $table (id $1 PRIMARY KEY, n $4, m int); INSERT INTO $table VALUES ($2), ($3); ${7//@/$table};" >>"$W/schema.sql"
  echo "UPDATE $table SET n = $5; ${6//@/$table}; SELECT n FROM $table WHERE id = $2; SELECT n FROM $table WHERE id = $3;" >>"$W/client.sql"
}
chance='(random()*1e8)::int'
echo 'CREATE TYPE pair AS (a int, b int);' >"$W/schema.sql"
scene int 1 2 'int[]' "ARRAY[$chance,$chance]" 'UPDATE @ SET n[1] = 5 WHERE id = 1'
scene int 1 2 pair "ROW($chance,$chance)" 'UPDATE @ SET n.a = 5'
scene int 1 2 jsonb "jsonb_build_object('x',$chance)" "UPDATE @ SET n['a'] = '5' WHERE id = 1"
scene int 1 2 int "$chance" 'EXPLAIN UPDATE @ SET n = 5'
scene int 1 2 int "$chance" 'PREPARE p AS UPDATE @ SET n = 5'
scene int 1 2 int "$chance" 'UPDATE v@ SET n = 5' 'CREATE VIEW v@ AS SELECT * FROM @ WHERE id = 1'
scene int 1 2 int "$chance" 'UPDATE @ SET n = 5 WHERE id = 1.0'
scene int 1 2 int "$chance" "UPDATE @ SET n = 5 WHERE id = ' 1 '"
scene numeric 1.5 1.7 int "$chance" 'UPDATE @ SET n = 5 WHERE id = 1.5'
scene date "'2020-01-01'" "'2020-01-02'" int "$chance" "UPDATE @ SET n = 5 WHERE id = 'Jan 1 2020'"
scene uuid "'00000000-0000-0000-0000-000000000001'" "'00000000-0000-0000-0000-000000000002'" int "$chance" "UPDATE @ SET n = 5 WHERE id = '00000000-0000-0000-0000-000000000001'"
scene uuid "'00000000-0000-0000-0000-000000000001'" "'00000000-0000-0000-0000-000000000002'" int "$chance" "UPDATE @ SET n = 5 WHERE id = '{00000000000000000000000000000001}'"
scene int 1 2 int "$chance" 'PREPARE q(int) AS UPDATE @ SET n = 5 WHERE id = $1; EXECUTE q(0+1)'
scene int 1 2 int "$chance" 'MERGE INTO @ USING (VALUES (1)) s(k) ON id = 1 WHEN MATCHED AND k = 2 THEN UPDATE SET n = 5 WHEN MATCHED THEN UPDATE SET m = 1'
scene int 1 2 int "$chance" 'SELECT f@() WHERE false' "CREATE FUNCTION f@() RETURNS void LANGUAGE sql AS 'UPDATE @ SET n = 5'"
scene int 1 2 int "$chance" 'UPDATE @ SET n = 5 WHERE id = (SELECT 1)'
scene int 1 2 int "$chance" 'UPDATE @ SET n = 5 WHERE id = ANY($${1}$$)'
scene int 1 2 'int[]' "ARRAY[$chance,$chance]" 'UPDATE @ SET (n[1], m) = (5, 5) WHERE id = 1'
setup <"$W/schema.sql"
capture <"$W/client.sql"
! grep ERROR "$W/client.out" || fail "set-up: a statement failed"
no_false_alarm 30
