# While a capture records, statements that may draw from a sequence, and do not, run beside an open ALTER SEQUENCE. Code discards, alters or uses up a sequence.
# A user's operators come ahead of the catalog's, and a client revokes a function that probes call.
# Right: each does what it does on a direct connection. Promise: X2, X3.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_same-as-direct.sh"
servers
for url in "$DIRECT" "$SERVER"; do q "$url" -c 'CREATE ROLE clerk LOGIN'; done
twins <<'SQL'
CREATE TABLE t (id serial, n int); CREATE TABLE u (id serial, n int); GRANT ALL ON u, u_id_seq TO clerk;
CREATE FUNCTION maybe(yes boolean) RETURNS void LANGUAGE plpgsql AS 'BEGIN IF yes THEN INSERT INTO t (n) VALUES (1); END IF; END';
CREATE FUNCTION tidy() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN EXECUTE 'DISCARD SEQUENCES'; RETURN NULL; END $$;
CREATE TABLE tidied (id serial); CREATE TRIGGER tidy AFTER INSERT ON tidied EXECUTE FUNCTION tidy();
CREATE SEQUENCE short MAXVALUE 2;
CREATE FUNCTION ticket() RETURNS bigint LANGUAGE plpgsql AS $$ BEGIN RETURN nextval('short'); EXCEPTION WHEN OTHERS THEN RETURN -1; END $$;
CREATE FUNCTION boom(text, text) RETURNS boolean LANGUAGE plpgsql AS 'BEGIN RAISE division_by_zero; END';
CREATE OPERATOR = (FUNCTION = boom, LEFTARG = text, RIGHTARG = text); CREATE OPERATOR <> (FUNCTION = boom, LEFTARG = text, RIGHTARG = text);
SQL
recording
same_as_direct <<'PY'
migration, c = connect(), connect(options="-c lock_timeout=5000")
migration.execute("BEGIN; ALTER SEQUENCE t_id_seq INCREMENT 2")
for sql in ["INSERT INTO t (n) SELECT 1 WHERE false", "INSERT INTO t (n) VALUES (1), (2) LIMIT 0", "INSERT INTO t VALUES (1, 1), (2, 2)", "SELECT maybe(false)"]:
    print(attempt(c, sql))
migration.execute("ROLLBACK")
print(attempt(connect(), "DO $$ BEGIN INSERT INTO t (n) VALUES (1); DISCARD SEQUENCES; END $$"))
print(attempt(connect(), "DO $$ BEGIN PERFORM maybe(false); EXECUTE 'ALTER SEQUENCE t_id_seq OWNED BY NONE'; END $$"))
print(attempt(connect(), "INSERT INTO tidied DEFAULT VALUES"))
print([value("SELECT ticket()") for _ in range(4)])
print(attempt(connect(options="-c search_path=public,pg_catalog"), "INSERT INTO t (n) VALUES (1), (2)"))
clerk = connect(user="clerk")
clerk.execute("INSERT INTO u (n) VALUES (1)")
c.execute("REVOKE EXECUTE ON FUNCTION clock_timestamp FROM PUBLIC")
print(attempt(clerk, "INSERT INTO u (n) VALUES (2)"))
PY
