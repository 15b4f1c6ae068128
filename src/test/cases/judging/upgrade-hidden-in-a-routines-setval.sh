# A routine that calls setval with a value that an upgrade alters.
# Right: on the newer version a routine leaves a sequence elsewhere, and the next number differs. So the run is not `consistent`.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_verdicts.sh"
NEW=$P18
servers "$ROWS"
setup <<SQL
CREATE SEQUENCE invoice;
CREATE FUNCTION renumber(n numeric) RETURNS $(when void bigint) LANGUAGE plpgsql AS
  \$\$BEGIN $(when PERFORM RETURN) setval('invoice', CASE WHEN 0.5 ^ n > 0 THEN 1 ELSE 1000 END); END\$\$;
SQL
capture -c 'SELECT renumber(100)' -c "SELECT nextval('invoice')"
any
[ "$got" != consistent ] || fail "consistent, though production's next number was $(tail -1 "$W/client.out") and the new version's is $(q "$SERVER" -c 'SELECT CASE WHEN 0.5 ^ 100::numeric > 0 THEN 2 ELSE 1001 END')"
