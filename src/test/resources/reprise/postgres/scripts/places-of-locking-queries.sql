-- A query waits for its row, and sees that row's new version beside its snapshot's other rows. Another finds no row, while one is inserted.
\schema
CREATE TABLE pier (id int PRIMARY KEY, fee int); INSERT INTO pier VALUES (1, 10);
CREATE TABLE ferry (id int PRIMARY KEY, pier int, seats int); INSERT INTO ferry VALUES (1, 1, 50);
CREATE FUNCTION slow_to_run(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN PERFORM pg_sleep(0.4); RETURN $1; END';
\clients 1 1
@other BEGIN; UPDATE ferry SET seats = 49 WHERE id = 1
SELECT seats, (SELECT fee FROM pier WHERE pier.id = ferry.pier) FROM ferry ORDER BY id LIMIT 1 FOR UPDATE &
@third SELECT pg_sleep(0.2)
@third UPDATE pier SET fee = 20 WHERE id = 1
@other INSERT INTO ferry VALUES (0, 1, 7)
@other COMMIT
SELECT ferry.id FROM ferry JOIN pier ON pier.id = ferry.pier WHERE slow_to_run(seats) = 3 FOR UPDATE OF ferry &
@other SELECT pg_sleep(0.2)
@other INSERT INTO ferry VALUES (2, 1, 3)
\expect consistent
