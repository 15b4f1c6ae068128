-- A default is cast from its own type to a column's new one, and not from the column's old one.
\with row-changes
\schema
CREATE TABLE t (id int PRIMARY KEY, at time DEFAULT clock_timestamp(), n int DEFAULT random() * 10);
\clients 1 1
INSERT INTO t VALUES (1) RETURNING at, n
ALTER TABLE t ALTER at TYPE timestamptz USING NULL, ALTER n TYPE numeric
INSERT INTO t VALUES (2) RETURNING at, n
\expect quiet
\counts undecidable<=2
