# On PostgreSQL 18, an upsert replaces a random token, and returns the old one before the new one. CONTROL=1 returns the new one first.
# Right: `consistent`. Promise B3.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_verdicts.sh"
OLD=$P18 NEW=$P18 PATH=$P18:$PATH
servers "$ROWS"
setup -c 'CREATE TABLE login (id int PRIMARY KEY, token uuid DEFAULT gen_random_uuid())' -c 'INSERT INTO login VALUES (1)'
capture -c "INSERT INTO login (id) VALUES (1) ON CONFLICT (id) DO UPDATE SET token = excluded.token RETURNING $(when 'old.token, new.token' 'new.token, old.token')"
expect consistent
