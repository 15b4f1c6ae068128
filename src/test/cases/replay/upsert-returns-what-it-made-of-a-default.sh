# Right: a generated default gives no mismatch on an unchanged server; one that an upsert's SET goes back to is in doubt.
# Takes: plain use: an upsert with RETURNING whose SET or WHERE uses a column of `excluded` that a clock or random default fills, with or without row changes.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_verdicts.sh"
servers "$ROWS"
setup <<'SQL'
CREATE TABLE scanner (id int PRIMARY KEY, created timestamptz DEFAULT clock_timestamp(), updated timestamptz);
INSERT INTO scanner VALUES (1);
SQL
capture -c "INSERT INTO scanner (id) VALUES (1) ON CONFLICT (id) DO UPDATE SET updated = excluded.created RETURNING $(when '*' id)" -c 'TABLE scanner'
no_false_alarm 2
