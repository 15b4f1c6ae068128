# An application has a set_config of its own with three arguments, and calls it directly and by dynamic SQL.
# Right: the replay calls that one, and not the stand-in for the server's. Promise B3.
. "$CASES_LIB"
servers
setup <<'SQL'
CREATE TABLE config (name text, value text, rank int);
CREATE FUNCTION set_config(text, text, int) RETURNS void LANGUAGE sql AS 'INSERT INTO config VALUES ($1, $2, $3)';
CREATE FUNCTION save(name text) RETURNS void LANGUAGE plpgsql AS $$ BEGIN PERFORM set_config(name, 'b', 2); EXECUTE format('SELECT set_config(%L, %L, 3)', name, 'c'); END $$;
SQL
capture -c "SELECT set_config('colour', 'a', 1)" -c "SELECT save('size')"
no_false_alarm 0
[ "$(q "$TGW" -c 'SELECT count(*) FROM config')" = 3 ] || fail "the application's function was not called"
