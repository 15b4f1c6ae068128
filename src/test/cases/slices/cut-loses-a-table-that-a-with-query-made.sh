# Right: a cut moves back to before a session's temporary table, and gives no false regression.
# Takes: plain use with --from or --slices: WITH … DELETE … SELECT INTO TEMP.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_verdicts.sh"
servers "$ROWS"
setup -c 'CREATE TABLE queue (id int PRIMARY KEY); INSERT INTO queue VALUES (1); CREATE TABLE t (id int PRIMARY KEY)'
gone='WITH gone AS (DELETE FROM queue RETURNING *) SELECT *'
capture < <(
  when "$gone INTO TEMP taken FROM gone;" "CREATE TEMP TABLE taken AS $gone FROM gone;"
  repeat 30 'INSERT INTO t VALUES (@)'
  echo 'SELECT * FROM taken;'
)
expect 'consistent|inconclusive|refused' --from 40
