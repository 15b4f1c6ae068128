-- Under one snapshot, foreign keys look for children, and for a partitioned parent, among the newest rows.
-- Each check here fails while the commit that removes the cause is under way, held up by its cursor.
\with same-version
\schema
CREATE TABLE parent (id int PRIMARY KEY);
CREATE TABLE child (id int PRIMARY KEY, parent int REFERENCES parent);
CREATE TABLE follower (id int PRIMARY KEY, parent int REFERENCES parent ON DELETE CASCADE);
CREATE TABLE zone (id int PRIMARY KEY) PARTITION BY RANGE (id);
CREATE TABLE any_zone PARTITION OF zone DEFAULT;
CREATE TABLE visit (zone int REFERENCES zone);
INSERT INTO parent VALUES (1), (2), (3), (4);
INSERT INTO child VALUES (1, 1), (2, 2);
INSERT INTO follower VALUES (3, 3);
INSERT INTO zone VALUES (1);
CREATE PROCEDURE await_waiters(n int) LANGUAGE plpgsql AS $$ BEGIN
  WHILE (SELECT count(*) FROM pg_locks WHERE NOT granted) < n LOOP PERFORM pg_sleep(0.01); END LOOP;
END $$;
\clients 1 1
@direct SELECT pg_advisory_lock(1), pg_advisory_lock(2), pg_advisory_lock(3)
SET default_transaction_isolation = 'repeatable read'
-- The child is still there, and its mover does not make the check wait.
BEGIN
SELECT 1
@other BEGIN
@other UPDATE child SET parent = 4 WHERE id = 1
@other DECLARE one CURSOR WITH HOLD FOR SELECT pg_advisory_xact_lock(1)
@other COMMIT &
@direct CALL await_waiters(1)
DELETE FROM parent WHERE id = 1
@direct SELECT pg_advisory_unlock(1)
@other BEGIN
ROLLBACK
-- The check waits for the child's deleter, and fails because it has waited.
BEGIN
SELECT 2
@other DELETE FROM child WHERE id = 2
@other DECLARE two CURSOR WITH HOLD FOR SELECT pg_advisory_xact_lock(2)
@other COMMIT &
@direct CALL await_waiters(1)
DELETE FROM parent WHERE id = 2 &
@direct CALL await_waiters(2)
@direct SELECT pg_advisory_unlock(2)
@other BEGIN
ROLLBACK
-- So does a cascade.
BEGIN
SELECT 3
@other DELETE FROM follower WHERE id = 3
@other DECLARE three CURSOR WITH HOLD FOR SELECT pg_advisory_xact_lock(3)
@other COMMIT &
@direct CALL await_waiters(1)
DELETE FROM parent WHERE id = 3 &
@direct CALL await_waiters(2)
@direct SELECT pg_advisory_unlock(3)
@other BEGIN
ROLLBACK
-- So does a check that needs one row only, however quick the commit.
@other DELETE FROM zone WHERE id = 1
INSERT INTO visit VALUES (1) &
@direct CALL await_waiters(1)
@other COMMIT
\expect quiet 23503 40001
\counts undecidable=4
