-- Clients taint and overwrite the same rows, while others read them under old and new snapshots. No random value may be taken for known.
\schema
CREATE TABLE parcel (id int PRIMARY KEY, n int); INSERT INTO parcel SELECT i, 0 FROM generate_series(1, 20) i;
\clients 4 60
UPDATE parcel SET n = random() * 1e8 WHERE id = :any
UPDATE parcel SET n = :round WHERE id = :any
BEGIN ISOLATION LEVEL REPEATABLE READ
SELECT n FROM parcel WHERE id = :any
@other UPDATE parcel SET n = :round WHERE id = :any
SELECT n FROM parcel WHERE id = :any
COMMIT
BEGIN
UPDATE parcel SET n = :round WHERE id = :any
ROLLBACK
SELECT n FROM parcel WHERE id = :any
\expect quiet
\counts undecidable<=720 final_state="(equal|different)"
