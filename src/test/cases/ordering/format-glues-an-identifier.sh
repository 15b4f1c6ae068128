# A generic trigger reads a side table whose name it builds with format('%I_rate'). CONTROL=1 uses %s.
# Right: `consistent`. Promise B3.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_verdicts.sh"
servers "$ROWS"
setup <<SQL
CREATE TABLE parcel (id serial PRIMARY KEY, price int);
CREATE TABLE parcel_rate (id int PRIMARY KEY, price int); INSERT INTO parcel_rate VALUES (1, 0);
CREATE FUNCTION priced() RETURNS trigger LANGUAGE plpgsql AS \$\$ BEGIN
  EXECUTE format('SELECT price FROM $(when %I %s)_rate WHERE id = 1', TG_TABLE_NAME) INTO NEW.price; RETURN NEW; END \$\$;
CREATE TRIGGER priced BEFORE INSERT ON parcel FOR EACH ROW EXECUTE FUNCTION priced();
SQL
cluster; start
sessions "$GW" <<PY || fail "set-up: the clients failed"
for _ in range(100):
    a.execute("UPDATE parcel_rate SET price = price + 1 WHERE id = 1")
    b.execute("INSERT INTO parcel DEFAULT VALUES RETURNING price")
PY
stop
expect consistent
