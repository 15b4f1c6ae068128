# Right: a write that reads the running clock is in doubt, and causes no false mismatch later.
# Cause: Doubts.upsets takes it that a clock cannot make a write fail (Footprint.mayBeRejected needs `erratic`). Its error is excused, but its COMMIT and the rest of its transaction are mismatches.
# Takes: plain use without row changes: a routine, trigger, policy or check that tests a deadline with clock_timestamp(), and a replay after that deadline.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_verdicts.sh"
servers
setup <<SQL
CREATE TABLE hold (id int PRIMARY KEY, expires timestamptz, confirmed boolean DEFAULT false);
CREATE FUNCTION confirm(key int) RETURNS void LANGUAGE plpgsql AS \$\$
BEGIN
  IF (SELECT expires FROM hold WHERE id = key) < $(when clock_timestamp now)() THEN RAISE 'the hold has expired'; END IF;
  UPDATE hold SET confirmed = true WHERE id = key;
END \$\$;
SQL
capture -c "INSERT INTO hold VALUES (1, now() + '10 s')" -c 'SELECT confirm(1)'
finds "$DIRECT" 'hold WHERE confirmed' || fail "set-up: the hold expired on production"
await finds "$DIRECT" 'hold WHERE expires < now()'
no_false_alarm 2
