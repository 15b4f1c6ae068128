-- A transaction validates a check on the clock, which holds for its own start and for no time of a replay.
\schema
CREATE TABLE hold (id int PRIMARY KEY, until timestamptz);
\clients 1 1
@early BEGIN
INSERT INTO hold VALUES (1, now())
ALTER TABLE hold ADD CONSTRAINT live CHECK (until > now()) NOT VALID
@early ALTER TABLE hold VALIDATE CONSTRAINT live
@early COMMIT
\expect consistent
