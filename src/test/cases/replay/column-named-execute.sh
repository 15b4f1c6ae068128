# A table of permissions has the columns read, write and execute, and a PL/pgSQL function picks one with CASE. On an unchanged
# server the replay gives `regressions`: the call fails with a syntax error. Release 4776682 gave `consistent`.
# Right: `consistent`. Promises B2 and B3.
# Cause: GivenCommands.starts takes any `execute` after THEN or ELSE for a command, also within an expression's CASE, and
# FencedCode.checkDynamicSql then wraps what follows it in reprise.checked.
. "$CASES_LIB"
servers
column=execute
[ -z "${CONTROL:-}" ] || column=run
setup <<SQL
CREATE TABLE permissions (id int PRIMARY KEY, read bool, write bool, $column bool);
INSERT INTO permissions VALUES (1, true, false, true);
CREATE FUNCTION may(who int, what text) RETURNS bool LANGUAGE plpgsql AS \$\$
BEGIN
  RETURN (SELECT CASE what WHEN 'r' THEN read WHEN 'w' THEN write WHEN 'x' THEN $column ELSE false END FROM permissions WHERE id = who);
END \$\$;
SQL
capture -c "SELECT may(1, 'r')"
[ "$(cat "$W/client.out")" = t ] || fail "set-up: $(cat "$W/client.out")"
expect consistent
