-- Each of these reads rows that lie in another order after the restore.
\schema
CREATE TABLE t (id int PRIMARY KEY, g int, v int, f float8, s text); INSERT INTO t SELECT i, i % 3, i % 4, 0.1 * i * i, 'x' || i % 5 FROM generate_series(1, 20) i;
CREATE VIEW top AS SELECT * FROM t ORDER BY g; CREATE VIEW fv AS SELECT f AS w FROM t;
CREATE FUNCTION one(int) RETURNS t LANGUAGE sql STABLE AS 'SELECT * FROM t WHERE g = $1';
CREATE FUNCTION std(int) RETURNS int STABLE RETURN (SELECT id FROM t WHERE g = $1 LIMIT 1);
CREATE FUNCTION cs(k int) RETURNS int LANGUAGE plpgsql AS $$ DECLARE r int; BEGIN CASE k WHEN 1 THEN SELECT id INTO r FROM t WHERE g = 1; ELSE r := 0; END CASE; RETURN r; END $$;
CREATE FUNCTION asg() RETURNS int LANGUAGE plpgsql AS $$ DECLARE r int; BEGIN IF true THEN SELECT INTO r id FROM t; END IF; RETURN r; END $$;
CREATE FUNCTION cur() RETURNS int LANGUAGE plpgsql AS $$ DECLARE c CURSOR FOR SELECT id FROM t; r int; BEGIN OPEN c; FETCH c INTO r; CLOSE c; RETURN r; END $$;
CREATE FUNCTION dyn() RETURNS int LANGUAGE plpgsql AS $$ DECLARE r int; BEGIN EXECUTE 'SELECT id FROM t WHERE g = $1' INTO r USING 1; RETURN r; END $$;
CREATE FUNCTION srf() RETURNS SETOF int LANGUAGE sql AS 'SELECT id FROM t';
CREATE FUNCTION tm() RETURNS text LANGUAGE plpgsql AS $$ DECLARE r text; BEGIN EXECUTE 'SELECT now()::text' INTO r; RETURN r; END $$;
\clients 1 1
SELECT * FROM top
SELECT (one(1)).id
SELECT std(1)
SELECT cs(1)
SELECT asg()
SELECT cur()
SELECT dyn()
SELECT tm()
SELECT * FROM srf() WITH ORDINALITY
SELECT array_agg(x) FROM srf() x
SELECT srf() LIMIT 2
SELECT array_agg(x) FROM (SELECT srf() x) q
SELECT ARRAY(SELECT srf())
SELECT sum(w)::text FROM fv
SELECT round(sum(f)::numeric, 14) FROM t
SELECT id, count(*) OVER (ORDER BY g ROWS UNBOUNDED PRECEDING) FROM t
SELECT id, lag(id) OVER w FROM t WINDOW w AS (ORDER BY g)
SELECT id, lag(id) OVER (w ORDER BY v) FROM t WINDOW w AS (PARTITION BY g)
SELECT id, array_agg(id) OVER (PARTITION BY g) FROM t
SELECT id, row_number() OVER () FROM t ORDER BY id
SELECT string_agg(s, id::text ORDER BY s) FROM t
SELECT json_object_agg(g, id ORDER BY g) FROM t
SELECT string_agg(DISTINCT s, ',') FROM t
SELECT array_agg(DISTINCT g ORDER BY g) FROM t
SELECT (array_agg(id ORDER BY g))[1] FROM t GROUP BY v
SELECT DISTINCT ON (g) g, id FROM t ORDER BY g
SELECT g, id FROM t GROUP BY GROUPING SETS ((g), (id)) ORDER BY g LIMIT 7
SELECT g, count(*) FROM t GROUP BY g LIMIT 1
SELECT count(*) FROM t GROUP BY g, v OFFSET 3
SELECT (SELECT id FROM t b WHERE b.g = a.g LIMIT 1) FROM t a WHERE id = 1
SELECT * FROM t a JOIN t b USING (g) ORDER BY a.id LIMIT 3
SELECT * FROM t a CROSS JOIN t b ORDER BY a.id LIMIT 3
SELECT a.id, b.id FROM t a JOIN t b ON a.id = a.id AND b.id = b.id ORDER BY a.id LIMIT 3
SELECT id FROM t WHERE id = v + 0 OR true FETCH FIRST ROW ONLY
TABLE t LIMIT 2
SELECT 1 FROM t WHERE 10 / (id - 1) > 0 LIMIT 1
SELECT EXISTS (SELECT FROM t WHERE 10 / (id - 20) < 0)
SELECT xmlagg(xmlelement(name a, id)) FROM t
SELECT g FROM t ORDER BY point(g, 0) <-> point(0, 0), s USING <
SELECT ALL id FROM t ORDER BY row(g, v)
SELECT s FROM t ORDER BY g -- note
SELECT * FROM t ORDER BY (g)
SELECT query_to_xml('TABLE t', true, true, '')
SELECT * FROM ts_stat('SELECT to_tsvector(s) FROM t')
\test
CREATE INDEX back ON t (id DESC); CLUSTER t USING back
\expect inconclusive 22012
\counts mismatches=0
