# The superuser's table has an index on the usual wrapper of unaccent, whose parameter is called `address`. An analyst has a table `address` in a schema of her own.
# Right: `capture start` works, and the replay is consistent.
. "$CASES_LIB"
servers
setup <<'SQL'
CREATE ROLE analyst LOGIN; CREATE SCHEMA AUTHORIZATION analyst;
CREATE SCHEMA ext; CREATE EXTENSION unaccent SCHEMA ext;
CREATE FUNCTION norm(address text) RETURNS text IMMUTABLE LANGUAGE sql AS $$SELECT lower(ext.unaccent('ext.unaccent', address))$$;
CREATE TABLE users (id int PRIMARY KEY, street text); INSERT INTO users VALUES (1, 'a');
CREATE INDEX ON users (norm(street));
SQL
q "$SERVER" -c 'CREATE ROLE analyst LOGIN'
trigger setup -c 'SET ROLE analyst; CREATE TABLE analyst.address (a text)'
capture -c 'SELECT * FROM users'
expect consistent
