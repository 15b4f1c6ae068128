# Right: "Later requests of its session are in doubt if they may use a setting … that it left".
# Cause: the call is not run, so its SET is lost. The doubt reaches only statements that read a setting by name. Here it takes no chance, and was a gap before. SET ROLE does the same.
# Takes: plain use: a procedure that commits and sets the time zone.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_verdicts.sh"
servers "$ROWS"
setup -c "CREATE TABLE run (id int PRIMARY KEY, at timestamptz)" \
  -c "CREATE PROCEDURE close_day() LANGUAGE plpgsql AS \$\$ BEGIN SET timezone = 'Asia/Tokyo'; INSERT INTO run VALUES (1, '2020-01-01'); $(when COMMIT NULL); END \$\$"
capture -c 'CALL close_day()' -c 'SELECT at FROM run WHERE id = 1'; unchanged
