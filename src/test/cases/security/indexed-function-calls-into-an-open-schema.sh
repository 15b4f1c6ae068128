# The superuser owns everything, and all may create in `public`. The function in a partial index reads a table, and calls another function there.
# Right: `capture start` works, and the replay is consistent.
# Cause: a lesser user could overload that call, so the query runs as that user, who may not read the table.
. "$CASES_LIB"
servers
setup <<'SQL'
GRANT CREATE ON SCHEMA public TO PUBLIC;
CREATE TABLE statuses (id int PRIMARY KEY, name text); INSERT INTO statuses VALUES (1, 'open');
CREATE FUNCTION folded(text) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT lower($1)';
CREATE FUNCTION status_id(text) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT id FROM statuses WHERE name = folded($1)';
CREATE TABLE orders (id int PRIMARY KEY, status int); INSERT INTO orders VALUES (1, 1);
CREATE INDEX ON orders (id) WHERE status = status_id('open');
SQL
trigger setup -c 'CREATE ROLE monitor LOGIN'
capture -c 'SELECT * FROM orders'
expect consistent
