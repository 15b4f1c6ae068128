-- A table that earlier segments have as an object of its own becomes a partition.
\with row-changes segments same-version
\schema
CREATE TABLE events (at int PRIMARY KEY) PARTITION BY RANGE (at);
CREATE TABLE loaded (at int PRIMARY KEY);
\clients 1 1
INSERT INTO loaded VALUES (1)
SEAMS
ALTER TABLE events ATTACH PARTITION loaded FOR VALUES FROM (0) TO (100)
ORDERED
SELECT count(*) FROM events
\withdrawn
loaded got another parent
\expect consistent
