# A function stores a parameter whose default is clock_timestamp() or gen_random_uuid(), and a client leaves that argument out. The server is unchanged,
# and each call is a mismatch. With the same value spelled out in the call (the control), it is mended.
# Right: no mismatch. Promise: V17, B3.
# Cause: ChanceInCode.followCall looks for chance only in the arguments that the call gives, so the column is compared as if it were fixed.
. "$CASES_LIB"
servers '-c wal_level=logical -c max_slot_wal_keep_size=1GB'
setup <<'SQL'
CREATE TABLE event (id int PRIMARY KEY, at timestamptz);
CREATE FUNCTION log_event(i int, t timestamptz DEFAULT clock_timestamp()) RETURNS void LANGUAGE plpgsql AS $$ BEGIN INSERT INTO event VALUES (i, t); END $$;
SQL
call='log_event(1, clock_timestamp())'
trigger eval "call='log_event(1)'"
capture -c "SELECT $call" -c 'TABLE event'
no_false_alarm 1
