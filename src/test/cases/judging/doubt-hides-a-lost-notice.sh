# A migration's DO block looks a table up in pg_tables, and runs CREATE INDEX IF NOT EXISTS. Production skips it with a notice. The test database lacks the
# index, so it builds it and sends none. The replay is `consistent`. Right: at best `inconclusive`, as for the plain statement. Promises B2, V2, V8.
# Cause: Judge.compare drops the comparison of notices if a doubt could excuse a message, and the request then counts as matched, and not as undecidable.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_interleaving.sh"
servers; setup -c 'CREATE TABLE parcel (id int); CREATE INDEX by_id ON parcel (id)'
capture <<'SQL'
DO $$BEGIN
  IF EXISTS (SELECT FROM pg_tables WHERE tablename = 'parcel') THEN CREATE INDEX IF NOT EXISTS by_id ON parcel (id); END IF;
END$$;
SQL
grep -q 'already exists, skipping' "$W/client.out" || fail "set-up: no notice"
noticed -c 'DROP INDEX by_id'
