# An untouched clone is adopted after pg_upgrade, although the new version prints its definitions otherwise and drops an invalid index.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_clones.sh"
archiving_servers; accounts
setup <<'SQL'
CREATE EXTENSION citext; CREATE EXTENSION btree_gist; CREATE EXTENSION pg_stat_statements;
CREATE SCHEMA shop; SET search_path = shop, public;
CREATE TYPE mood AS ENUM ('sad', 'fine'); CREATE TYPE span AS RANGE (subtype = float8); CREATE TYPE pair AS (a int, b text);
CREATE DOMAIN state AS varchar(9) NOT NULL DEFAULT 'new' CHECK (VALUE IN ('new', 'paid'));
CREATE COLLATION plain FROM "C"; CREATE TEXT SEARCH CONFIGURATION words (COPY = english);
CREATE TABLE sale (id int GENERATED ALWAYS AS IDENTITY, "json" jsonb DEFAULT '{}', "system_user" name DEFAULT current_user, s state,
  kind varchar(9) CHECK (kind IN ('a', 'b')), n bigint DEFAULT -1 CHECK (n BETWEEN -1 AND 9 AND n <> 5 AND n = ANY (ARRAY[-1, 2]::bigint[])),
  at timestamp DEFAULT (now() AT TIME ZONE 'utc'), day date DEFAULT current_date, who citext, m mood DEFAULT 'fine',
  twice numeric GENERATED ALWAYS AS (n * 2.0) STORED, account int REFERENCES account ON DELETE CASCADE, PRIMARY KEY (id, day))
  PARTITION BY RANGE (day);
CREATE TABLE any_sale PARTITION OF sale DEFAULT;
CREATE TABLE line (sale int, day date, during tsrange, FOREIGN KEY (sale, day) REFERENCES sale, EXCLUDE USING gist (sale WITH =, during WITH &&));
CREATE UNIQUE INDEX ON sale (day, lower(kind)) WHERE kind NOT IN ('a', 'c');
CREATE STATISTICS kinds ON kind, n FROM sale;
CREATE VIEW totals AS WITH recent AS (SELECT * FROM sale WHERE kind IN ('a', 'b'))
  SELECT extract(year FROM at), 1 + 1, 'x' AS tag, NULL AS nothing, substring(kind FROM 1 FOR 2), "json" ->> 'a' AS a, sum(n) OVER (ORDER BY id),
    (SELECT max(cents) FROM account WHERE id = recent.account), trim(kind), coalesce(kind, 'none') FROM recent ORDER BY 1;
CREATE VIEW both_kinds AS SELECT kind, count(*) FROM sale GROUP BY kind UNION ALL SELECT 'z', 0 UNION VALUES ('y', 1);
CREATE VIEW sessions AS SELECT a.pid, g FROM pg_stat_activity a, generate_series(1, 2) g;
CREATE MATERIALIZED VIEW rich AS SELECT id FROM account WHERE cents > 5000;
CREATE POLICY own ON sale USING ("system_user" = session_user AND EXISTS (SELECT 1 FROM account WHERE id = account));
CREATE FUNCTION sold(since date DEFAULT current_date, k varchar DEFAULT NULL) RETURNS bigint SET work_mem = 100 BEGIN ATOMIC SELECT count(*) FROM sale WHERE day > since; END;
CREATE FUNCTION pass() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN new; END';
CREATE TRIGGER pass BEFORE UPDATE ON sale FOR EACH ROW WHEN (new.kind IN ('a', 'b')) EXECUTE FUNCTION pass();
CREATE AGGREGATE total (int) (sfunc = int4pl, stype = int);
CREATE PUBLICATION accounts FOR TABLE account;
ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO PUBLIC;
CREATE TABLE parcel (code int); INSERT INTO parcel VALUES (7), (7);
SQL
! q "$DIRECT" -c 'CREATE UNIQUE INDEX CONCURRENTLY ON shop.parcel (code)' 2>/dev/null || fail "set-up: the index is valid"
backup; start_without_copy; work; stop
recover lsn "$(recover_to lsn)"
upgrade; adopt
expect consistent
