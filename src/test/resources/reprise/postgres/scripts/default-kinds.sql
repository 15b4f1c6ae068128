-- Made-up defaults that versions print differently, of types that a cast could cut short or refuse.
\schema
CREATE DOMAIN token AS text NOT NULL DEFAULT md5(random()::text); CREATE SEQUENCE s;
CREATE FUNCTION calls() RETURNS language_handler LANGUAGE c AS 'plpgsql', 'plpgsql_call_handler'; CREATE LANGUAGE remote HANDLER calls;
CREATE FUNCTION far() RETURNS int LANGUAGE remote AS 'BEGIN RETURN random() * 1000; END';
CREATE TABLE t (id int PRIMARY KEY, a token, b char(4) DEFAULT left(md5(random()::text), 4), c bit(8) DEFAULT (random() * 255)::int::bit(8), d int[] DEFAULT ARRAY[random() * 9],
e timestamp DEFAULT (clock_timestamp() AT TIME ZONE 'UTC'), f text DEFAULT current_user || nextval('s') || random(), g bool DEFAULT random() < 0.5);
CREATE TABLE u (id int PRIMARY KEY, v int DEFAULT far());
\clients 1 3
INSERT INTO t (id) VALUES (:round) RETURNING *
SELECT nextval('s')
INSERT INTO u (id) VALUES (:round) RETURNING *
\expect consistent
