-- A job's rows are applied alike under any defaults of the database, even where it is read-only.
\with row-changes
\schema
CREATE TABLE t (id int PRIMARY KEY, x xml, s text, r regclass, i interval);
DO $$ DECLARE setting text; BEGIN
  FOREACH setting IN ARRAY ARRAY['default_transaction_read_only = on', 'xmloption = document', 'standard_conforming_strings = off',
    'transform_null_equals = on', 'plpgsql.extra_errors = ''all''', 'intervalstyle = sql_standard', 'backslash_quote = off'] LOOP
    EXECUTE format('ALTER DATABASE %I SET %s', current_database(), setting);
  END LOOP;
END $$;
\clients 1 1
@direct SET default_transaction_read_only = off
@direct INSERT INTO t VALUES (1, NULL, chr(92) || chr(39), 't', '-1 day +1 hour'), (2, NULL, NULL, NULL, NULL)
@direct UPDATE t SET id = 3 WHERE id = 2; DELETE FROM t WHERE id = 3
SELECT id, s, i FROM t
\expect inconclusive
\says
1 part is untested and not accepted (the writes to public.t that passed no gateway
\again
\accept
\expect consistent
\counts undecidable=0
