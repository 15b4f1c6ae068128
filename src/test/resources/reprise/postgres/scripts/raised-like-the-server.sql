-- Code may raise the SQLSTATE of a conflict, a lock timeout or a cancel. It is still run and compared.
\schema
CREATE FUNCTION same(code text) RETURNS int LANGUAGE plpgsql AS $$ BEGIN RAISE 'no' USING ERRCODE = code; END $$;
CREATE FUNCTION other(code text) RETURNS int LANGUAGE plpgsql AS $$ BEGIN RAISE 'no' USING ERRCODE = code; END $$;
\clients 1 1
SELECT same('40001')
SELECT same('55P03')
SELECT same('57014')
SELECT other('40001')
SELECT other('55P03')
SELECT other('57014')
\test
CREATE OR REPLACE FUNCTION other(code text) RETURNS int LANGUAGE plpgsql AS $$ BEGIN RETURN 1; END $$;
\expect regressions 40001 55P03 57014
\counts mismatches=3 undecidable=0 interrupted=0
