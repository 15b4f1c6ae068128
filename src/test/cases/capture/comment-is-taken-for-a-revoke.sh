# A migration makes a function that has the comment "revoke the open sessions" above a statement that calls now(). The capture gets a gap, "a client
# revoked a right that the gateway's probes need", though nothing was revoked. Right: a complete capture, and `consistent`. Promise: B1, and the listed gaps.
# Cause: Veto.REVOKES matches the word anywhere in a CREATE, ALTER or DO, in its code's comments too, and any name of a probe's function up to the next semicolon.
. "$CASES_LIB"
servers
setup -c 'CREATE TABLE logins (id int PRIMARY KEY, ended timestamptz); INSERT INTO logins VALUES (1)'
word=revoke; [ -z "${CONTROL:-}" ] || word=end
capture <<SQL
CREATE FUNCTION log_out() RETURNS void LANGUAGE plpgsql AS \$\$ BEGIN
  -- $word the open sessions
  UPDATE logins SET ended = now();
END \$\$;
SELECT count(*) FROM logins;
SQL
expect consistent
