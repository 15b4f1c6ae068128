-- An identity that is GENERATED ALWAYS refuses a value through MERGE and a view too, also in code that catches that.
\schema
CREATE TABLE t (id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY, n int);
CREATE VIEW v AS SELECT id AS k, n FROM t;
CREATE FUNCTION by_merge() RETURNS text LANGUAGE plpgsql AS 'BEGIN MERGE INTO t USING (SELECT 7 AS k) s ON id = k WHEN NOT MATCHED THEN INSERT VALUES (k, 1); RETURN ''taken''; EXCEPTION WHEN generated_always THEN RETURN ''refused''; END';
CREATE FUNCTION by_view() RETURNS text LANGUAGE plpgsql AS 'BEGIN INSERT INTO v VALUES (8, 1); RETURN ''taken''; EXCEPTION WHEN generated_always THEN RETURN ''refused''; END';
\clients 1 1
MERGE INTO t USING (SELECT 5 AS k) s ON id = k WHEN NOT MATCHED THEN INSERT VALUES (k, 1)
INSERT INTO v VALUES (6, 1)
SELECT by_merge()
SELECT by_view()
\expect quiet 428C9
\counts undecidable=2 final_state="different"
