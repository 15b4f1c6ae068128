# Three rarer ways in which a random value gets into a row. The server is unchanged, and each statement is a mismatch.
# Right: no mismatch, as with the plainer spellings of the control. Promise: V17, B3.
# Cause: PlPgSql.sets gives a FETCH no source, and the OPEN before it does not steer. PlPgSql.variables takes the parameter's name in "o => v" for
# the variable. ChanceInWrites.insert does not ask whether VALUES has a set-returning function, as it does of a SELECT.
. "$CASES_LIB"
servers '-c wal_level=logical -c max_slot_wal_keep_size=1GB'
fetch='SELECT random() INTO v' argument=v rows='SELECT generate_series(1, (random() * 2000)::int)'
trigger eval "fetch='OPEN c FOR SELECT random(); FETCH c INTO v' argument='o => v' rows='VALUES (generate_series(1, (random() * 2000)::int))'"
setup <<SQL
CREATE TABLE fetched (id int PRIMARY KEY, x float8);
CREATE TABLE named (id int PRIMARY KEY, x float8);
CREATE TABLE counted (n int);
CREATE PROCEDURE by_cursor() LANGUAGE plpgsql AS 'DECLARE c refcursor; v float8; BEGIN $fetch; INSERT INTO fetched VALUES (1, v); END';
CREATE PROCEDURE draw(OUT o float8) LANGUAGE plpgsql AS 'BEGIN o := random(); END';
CREATE PROCEDURE by_name() LANGUAGE plpgsql AS 'DECLARE v float8; BEGIN CALL draw($argument); INSERT INTO named VALUES (1, v); END';
SQL
capture -c 'CALL by_cursor()' -c 'CALL by_name()' -c "INSERT INTO counted $rows"
no_false_alarm 3
