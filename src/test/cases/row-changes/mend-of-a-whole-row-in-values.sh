# A history trigger runs INSERT INTO parcel_history VALUES (NEW.*), and a client stores clock_timestamp(). The server is unchanged, and each insert is
# a mismatch. So is VALUES (NEW.*, clock_timestamp()), and a variable's or a function's row in place of NEW.
# Right: no mismatch, as with VALUES (NEW.id, NEW.at) (the control). Promise: V17, B3.
# Cause: ChanceInWrites.values pairs the items of VALUES with the columns one to one, though a star stands for many. It opens the first column only,
# which is compared no more, and compares the one that has the chance.
. "$CASES_LIB"
servers '-c wal_level=logical -c max_slot_wal_keep_size=1GB'
row='NEW.id, NEW.at'
trigger eval "row='NEW.*'"
setup <<SQL
CREATE TABLE parcel (id int PRIMARY KEY, at timestamptz);
CREATE TABLE parcel_history (LIKE parcel);
CREATE FUNCTION keep() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO parcel_history VALUES ($row); RETURN NULL; END';
CREATE TRIGGER keep AFTER INSERT ON parcel FOR EACH ROW EXECUTE FUNCTION keep();
SQL
capture -c 'INSERT INTO parcel VALUES (1, coalesce(clock_timestamp()))' -c 'TABLE parcel_history'
no_false_alarm 1
