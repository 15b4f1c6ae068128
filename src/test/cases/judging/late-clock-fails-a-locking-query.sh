# Right: a query that reads the running clock is in doubt, and causes no false mismatch later.
# Takes: plain use with row changes: a routine that locks a row and tests its deadline with clock_timestamp(), and a replay after that deadline.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_verdicts.sh"
servers "$ROWS"
setup <<SQL
CREATE TABLE hold (id int PRIMARY KEY, expires timestamptz, confirmed boolean DEFAULT false);
CREATE FUNCTION lock_hold(key int) RETURNS void LANGUAGE plpgsql AS \$\$
BEGIN
  PERFORM FROM hold WHERE id = key AND expires > $(when clock_timestamp now)() FOR UPDATE;
  IF NOT FOUND THEN RAISE 'the hold has expired'; END IF;
END \$\$;
SQL
capture -c "INSERT INTO hold VALUES (1, now() + '10 s')" -c BEGIN -c 'SELECT lock_hold(1)' -c 'UPDATE hold SET confirmed = true WHERE id = 1' -c COMMIT
finds "$DIRECT" 'hold WHERE confirmed' || fail "set-up: the hold expired on production"
await finds "$DIRECT" 'hold WHERE expires < now()'
no_false_alarm 3
