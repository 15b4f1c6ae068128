# A pivot function gives crosstab its source as a parameter of EXECUTE, and its categories as a constant.
# Right: consistent.
. "$CASES_LIB"
servers
categories=$(trigger echo "''VALUES (1), (2)''")
setup <<SQL
CREATE EXTENSION tablefunc;
CREATE TABLE sales (region text, quarter int, cents int); INSERT INTO sales VALUES ('north', 1, 5), ('north', 2, 7);
CREATE FUNCTION pivot() RETURNS TABLE (region text, q1 int, q2 int) LANGUAGE plpgsql AS \$\$ BEGIN
  RETURN QUERY EXECUTE 'SELECT * FROM crosstab(\$1, ${categories:-\$2}) AS t (region text, q1 int, q2 int)'
    USING 'SELECT * FROM sales ORDER BY 1', 'VALUES (1), (2)';
END \$\$;
SQL
capture -c 'SELECT * FROM pivot()'
expect consistent
