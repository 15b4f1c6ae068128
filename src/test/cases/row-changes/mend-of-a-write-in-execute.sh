# A history trigger copies each row with EXECUTE format('INSERT INTO %I SELECT ($1).*', TG_TABLE_NAME || '_history') USING NEW, and a client stores
# clock_timestamp(). The server is unchanged, and each insert is a mismatch. So is a function's EXECUTE '…' USING clock_timestamp(), or with it under %L.
# Right: no mismatch, as with the same INSERT outside EXECUTE (the control). Promise: V17, B3.
# Cause: Routines.execute reads such a command, so the statement is mended. Chance.follow gives the step to Analysis.run instead, which calls it
# unreadable and finds no write in it. So no column that an EXECUTE writes is ever open.
. "$CASES_LIB"
servers '-c wal_level=logical -c max_slot_wal_keep_size=1GB'
copy='INSERT INTO parcel_history SELECT NEW.*'
[ -n "${CONTROL:-}" ] || copy="EXECUTE format('INSERT INTO %I SELECT (\$1).*', TG_TABLE_NAME || '_history') USING NEW"
setup <<SQL
CREATE TABLE parcel (id int PRIMARY KEY, at timestamptz);
CREATE TABLE parcel_history (LIKE parcel);
CREATE FUNCTION keep() RETURNS trigger LANGUAGE plpgsql AS \$f\$ BEGIN $copy; RETURN NULL; END \$f\$;
CREATE TRIGGER keep AFTER INSERT ON parcel FOR EACH ROW EXECUTE FUNCTION keep();
SQL
capture -c 'INSERT INTO parcel VALUES (1, coalesce(clock_timestamp()))' -c 'TABLE parcel_history'
no_false_alarm 1
