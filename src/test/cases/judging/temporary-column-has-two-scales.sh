# A temporary table's column has a scale, and a query picks among its zeros and a bare one. Right: no mismatch. CONTROL=1 writes 0.00.
# Cause: no catalog has a temporary table's types.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_verdicts.sh"
servers
setup -c 'CREATE TABLE invoice (id int PRIMARY KEY, discount numeric(10,2)); INSERT INTO invoice VALUES (2, 0), (1, NULL)'
capture -c 'CREATE TEMP TABLE picked (discount numeric(10,2))' -c 'INSERT INTO picked SELECT discount FROM invoice' -c "SELECT max(coalesce(discount, $(when 0 0.00))) FROM picked"
change -c 'CLUSTER invoice USING invoice_pkey'
unchanged
