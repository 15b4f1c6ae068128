# Right: generated defaults give no mismatch on an unchanged server.
# Takes: plain use with row changes: an upsert of several rows that skips unchanged ones, inside WITH or EXECUTE, on a table with a UUID default.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_verdicts.sh"
servers "$ROWS"
setup <<'SQL'
CREATE TABLE depot (id uuid PRIMARY KEY DEFAULT gen_random_uuid(), code int UNIQUE, name text);
INSERT INTO depot (code, name) VALUES (1, 'north');
SQL
upsert="INSERT INTO depot (code, name) VALUES (1, 'north'), (2, 'south')
  ON CONFLICT (code) DO UPDATE SET name = excluded.name WHERE depot.name <> excluded.name RETURNING id"
capture -c "$(when "WITH changed AS ($upsert) SELECT * FROM changed" "$upsert")" -c 'TABLE depot'
no_false_alarm 2
