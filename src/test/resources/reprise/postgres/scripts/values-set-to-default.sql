-- An upsert can go back to a default that its insert does not use.
\schema
CREATE TABLE t (id int PRIMARY KEY, seen timestamptz DEFAULT now()); INSERT INTO t VALUES (1, NULL);
\clients 1 1
INSERT INTO t VALUES (1, NULL) ON CONFLICT (id) DO UPDATE SET seen = DEFAULT
SELECT seen FROM t
\expect consistent
