# The superuser owns everything, and all may create in `public`. A partial index looks its constant up in a table that it names without its schema.
# Right: `capture start` works, and the replay is consistent.
. "$CASES_LIB"
servers
setup <<'SQL'
GRANT CREATE ON SCHEMA public TO PUBLIC;
CREATE TABLE statuses (id int PRIMARY KEY, name text); INSERT INTO statuses VALUES (1, 'open');
CREATE FUNCTION status_id(text) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT id FROM statuses WHERE name = $1';
CREATE TABLE orders (id int PRIMARY KEY, status int); INSERT INTO orders VALUES (1, 1);
CREATE INDEX ON orders (id) WHERE status = status_id('open');
SQL
trigger setup -c 'CREATE ROLE monitor LOGIN'
capture -c 'SELECT * FROM orders'
expect consistent
