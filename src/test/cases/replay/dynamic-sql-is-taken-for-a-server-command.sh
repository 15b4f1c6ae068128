# Routines run plain queries with EXECUTE: a crosstab for the customer 'Grant Smith', and a join `ON role = roles.id` that selects a
# label. Each ends the replay with no verdict, as one that "would act outside the test database". Every later replay ends there too.
# Right: both are replayed, as by release 4776682. Promise B2, and docs/reference/postgres-restore.md, which stops only commands on the server.
# Cause: reprise.checked (fences.sql) reads a command's strings as code once it has a dollar quote, and Outside.asPattern finds
# GRANT, COPY, LABEL and COMMENT where no command begins.
. "$CASES_LIB"
servers
customer='Grant Smith' role=role
[ -z "${CONTROL:-}" ] || customer='Gina Smith' role=members.role
setup <<SQL
CREATE EXTENSION tablefunc;
CREATE TABLE sales (who text, month text, n int);
INSERT INTO sales VALUES ('$customer', 'jan', 1);
CREATE FUNCTION pivot(source text, who text) RETURNS SETOF text LANGUAGE plpgsql AS \$f\$ BEGIN
  RETURN QUERY EXECUTE format('SELECT t::text FROM crosstab(\$q\$SELECT * FROM %I WHERE who = %L ORDER BY 1, 2\$q\$) AS t (who text, jan int)', source, who);
END \$f\$;
CREATE TABLE roles (id int PRIMARY KEY, label text);
CREATE TABLE members (name text, role int);
INSERT INTO roles VALUES (1, 'clerk'); INSERT INTO members VALUES ('Ada', 1);
CREATE FUNCTION labels(sorted_by text) RETURNS SETOF text LANGUAGE plpgsql AS \$f\$ BEGIN
  RETURN QUERY EXECUTE format('SELECT label FROM members JOIN roles ON $role = roles.id ORDER BY %I', sorted_by);
END \$f\$;
SQL
ended=
for query in "SELECT pivot('sales', '$customer')" "SELECT labels('name')"; do
  capture -c "$query"
  ! grep -q ERROR "$W/client.out" || fail "set-up: $(cat "$W/client.out")"
  (expect consistent) >/dev/null || ended+="$query: $(jq -r '.reason // .error' "$W/run.json") "
  r capture delete c >/dev/null 2>&1
done
[ -z "$ended" ] || fail "$ended"
