-- No probe saw this draw, and a check turns away the spare value that a replay uses instead.
\schema
CREATE SEQUENCE seat_number;
\clients 1 1
CREATE TABLE seat (number int DEFAULT nextval('seat_number') CHECK (number < 100))
BEGIN
INSERT INTO seat DEFAULT VALUES
SELECT 1
COMMIT
DROP TABLE seat
\expect inconclusive
\counts mismatches=0
