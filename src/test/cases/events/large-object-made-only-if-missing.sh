# Right: a new large object gets production's OID, or its statement is in doubt (B3; postgres-events.md).
# Takes: plain use: an upsert with lo_from_bytea among its values, whose DO UPDATE leaves that column alone.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_verdicts.sh"
servers "$ROWS"; setup -c "CREATE TABLE file (id int PRIMARY KEY, uses int, body oid); INSERT INTO file VALUES (1, 1, lo_from_bytea(0, 'logo'))"
capture -c "INSERT INTO file VALUES ($(when 1 2), 1, lo_from_bytea(0, 'logo')) ON CONFLICT (id) DO UPDATE SET uses = file.uses + 1" -c 'SELECT id, uses FROM file'; unchanged
