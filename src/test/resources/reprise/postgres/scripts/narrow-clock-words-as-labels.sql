-- A keyword that labels a column is no call, and one in any other place still gets its stand-in.
\schema
CREATE TABLE shift (starts time, zone int);
INSERT INTO shift VALUES ('09:00', 1);
\clients 1 1
SELECT starts localtime FROM shift
SELECT zone current_date, (zone) current_time, 'a' localtimestamp, localtime current_timestamp FROM shift
SELECT DISTINCT ON (zone) localtime, zone IS DISTINCT FROM 1 localtime FROM shift ORDER BY zone
UPDATE shift SET zone = 2 RETURNING starts localtime, localtimestamp
SELECT 1 FROM shift WHERE starts > '00:00' OR starts < localtime
SELECT * FROM generate_series(1, 2) AS nextval (x) ORDER BY x
SELECT * FROM generate_series(1, 2) nextval (x) ORDER BY x
WITH nextval (x) AS (SELECT 1) SELECT * FROM nextval
SELECT xmlelement(NAME localtime)
\expect consistent
