# Two inserts return their generated defaults: a random() under extra_float_digits = 0, and a range of times under DateStyle SQL in India.
# On an unchanged server the first stores a rounded number, and the second a range 3.5 hours later: regressions. Right: none. Promises B2 and B3.
# Cause: InputText.of takes any text for exact, but for that of a plain timestamptz.
. "$CASES_LIB"
servers
setup -c 'CREATE TABLE draw (id int PRIMARY KEY, lot float8 DEFAULT random());
  CREATE TABLE lease (id int PRIMARY KEY, period tstzrange DEFAULT tstzrange(clock_timestamp(), NULL))'
capture <<SQL
SET TimeZone = 'Asia/Kolkata';
$(trigger echo 'SET extra_float_digits = 0; SET DateStyle = SQL;')
INSERT INTO draw (id) VALUES (1), (2), (3), (4), (5), (6) RETURNING *;
INSERT INTO lease (id) VALUES (1) RETURNING *;
SQL
no_false_alarm 2
