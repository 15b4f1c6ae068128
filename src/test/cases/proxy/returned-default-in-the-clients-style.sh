# Two inserts return their generated defaults: a reference with an accent under LATIN1, and a clock_timestamp() under DateStyle SQL in India.
# On an unchanged server the first fails with 22P05, and the second stores a time 3.5 hours later. Right: no mismatch. Promise: B2, B3.
# Cause: objects/Values.column hands out what the client saw. It reads those bytes as UTF-8, and the server reads IST as Israel's zone.
. "$CASES_LIB"
servers
setup -c "CREATE TABLE parcel (id int PRIMARY KEY, reference text DEFAULT 'R' || chr(233) || 'f-' || gen_random_uuid());
  CREATE TABLE scan (id int PRIMARY KEY, at timestamptz DEFAULT clock_timestamp())"
capture <<SQL
SET TimeZone = 'Asia/Kolkata';
$(trigger echo 'SET client_encoding = LATIN1; SET DateStyle = SQL;')
INSERT INTO parcel (id) VALUES (1) RETURNING *;
INSERT INTO scan (id) VALUES (1) RETURNING *;
SQL
no_false_alarm 0
