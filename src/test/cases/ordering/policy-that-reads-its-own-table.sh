# Right: no mismatch. An INSERT policy looks for the team's owner in its own table, and the SELECT policy hides rows that were removed. A later removal must follow the insert.
# Takes: plain use: a policy with a subquery on its own table, and an update of a column that only another policy uses, with row changes.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_interleaving.sh"
servers '-c wal_level=logical -c max_slot_wal_keep_size=1GB'; role clerk; setup <<SQL
CREATE TABLE member (team int, name text, rank text, removed bool DEFAULT false, PRIMARY KEY (team, name));
INSERT INTO member VALUES (1, 'clerk', 'owner');
GRANT ALL ON member TO clerk;
ALTER TABLE member ENABLE ROW LEVEL SECURITY;
CREATE POLICY present ON member FOR SELECT USING (NOT removed);
CREATE POLICY by_owner ON member FOR INSERT
  WITH CHECK (EXISTS (SELECT FROM member m WHERE m.team = member.team AND m.name = current_user AND m.rank = 'owner' $(when '' 'AND NOT m.removed')));
SQL
clients <<'PY'
start()
run(login('clerk'), 'SELECT pg_sleep(2)', "INSERT INTO member VALUES (1, 'driver', 'guest')")
run(b, "UPDATE member SET removed = true WHERE team = 1 AND name = 'clerk'")
PY
no_false_alarm 0
