# A function that numbers invoices has the word "alter" in a comment. Its draws go uncounted, so each insert is undecidable and the replay on an unchanged server
# is `inconclusive`. Right: `consistent`, as without that word. Promise: B2.
# Cause: HazardFinder.unsettlesSequences looks for Hazards.UNSETTLES in a routine's raw text, comments and messages too, and Shapes.drawsIn then probes nothing.
. "$CASES_LIB"
servers
word=alter; [ -z "${CONTROL:-}" ] || word=change
setup <<SQL
CREATE SEQUENCE numbers;
CREATE FUNCTION number() RETURNS text LANGUAGE plpgsql AS \$\$ BEGIN /* never $word the prefix */ RETURN 'Q-' || nextval('numbers'); END \$\$;
CREATE TABLE invoices (number text PRIMARY KEY DEFAULT number(), amount int);
SQL
capture < <(repeat 5 'INSERT INTO invoices (amount) VALUES (@) RETURNING number'; echo 'SELECT * FROM invoices ORDER BY number')
expect consistent
