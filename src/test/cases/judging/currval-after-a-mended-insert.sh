# Right: later requests are exact after a mended write, or `currval` after a draw in doubt is in doubt too.
# Takes: plain use: an insert that a clock or random() decides, and then currval or lastval.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_verdicts.sh"
servers "$ROWS"
setup -c 'CREATE TABLE hold (id int PRIMARY KEY, expires timestamptz)' -c 'CREATE TABLE booking (id serial PRIMARY KEY, hold int)'
capture -c "INSERT INTO hold VALUES (1, now() + '10 s')" \
  -c "INSERT INTO booking (hold) SELECT id FROM hold WHERE id = 1 AND expires > $(when clock_timestamp now)()" -c 'SELECT lastval()'
finds "$DIRECT" booking || fail "set-up: the hold expired on production"
await finds "$DIRECT" 'hold WHERE expires < now()'
no_false_alarm 2
