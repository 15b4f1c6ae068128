# A client behind PgBouncer names SJIS in lower case, and sends two statements with a character whose second byte is a backslash. CONTROL=1 uses upper case.
# Right: the query succeeds while a capture records, as it does before.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_pooler.sh"
servers
setup -c "CREATE TABLE t (s text)"
pooler; cluster "$POOLER"
encoding=SJIS; trigger eval encoding=sjis
ask() { PGCLIENTENCODING=$encoding q "$GW" -c BEGIN -c COMMIT -c $'SELECT md5(E\'\x95\x5c\'); INSERT INTO t VALUES (\'a\')' >"$W/client" 2>&1; }
ask || fail "set-up: $(cat "$W/client")"
start
ask || fail "while recording, the client got: $(cat "$W/client")"
