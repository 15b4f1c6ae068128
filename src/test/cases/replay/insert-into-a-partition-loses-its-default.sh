# Right: a generated default gives no mismatch on an unchanged server.
# Cause: Values.recoverDefault hands the value out under the name of the root table, but ColumnDefaults.standIn has each partition or heir ask under its own.
# Takes: plain use: an INSERT or COPY straight into a partition or heir whose column defaults to gen_random_uuid() or clock_timestamp(), with or without row changes.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_verdicts.sh"
servers "$ROWS"
setup <<'SQL'
CREATE TABLE scan (depot int, id uuid DEFAULT gen_random_uuid(), PRIMARY KEY (depot, id)) PARTITION BY LIST (depot);
CREATE TABLE scan_1 PARTITION OF scan FOR VALUES IN (1);
SQL
capture -c "INSERT INTO $(when scan_1 scan) (depot) VALUES (1) RETURNING id" -c 'SELECT id FROM scan'
no_false_alarm 2
