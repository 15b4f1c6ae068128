# An order's number is 'A' || nextval, in a varchar(8). An insert fails on a duplicate of another column. The replay hands it a spare value from the
# sequence's far end, which is too long, so it fails with 22001 and not 23505: `regressions` on an unchanged server. So it is with a numeric(9), a smallint,
# a domain, nextval * 10, and a trigger or a generated column that derives such a number from a serial key. The control's column is a text.
# Right: no mismatch. Promises B3 and V1.
# Cause: Values.withhold doubts a failed statement only if Table.mayReject, which knows of checks and partitions, but not of types and expressions.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_interleaving.sh"
servers
setup <<SQL
CREATE SEQUENCE order_no;
CREATE TABLE orders (no $(when 'varchar(8)' text) PRIMARY KEY DEFAULT 'A' || nextval('order_no'), reference text UNIQUE);
SQL
insert="INSERT INTO orders (reference) VALUES ('po-17')"
capture -c "$insert" -c "$insert"
no_false_alarm 1
