-- Only version 18 finds the power above 0, so the block secures no table there. No result shows that.
\schema
CREATE TABLE risk (days numeric); INSERT INTO risk VALUES (100);
\clients 1 1
DO $$ BEGIN IF (SELECT 0.5 ^ days = 0 FROM risk) THEN ALTER TABLE risk ENABLE ROW LEVEL SECURITY; END IF; END $$
\expect inconclusive
\says
2 parts are untested
\shows
the table public.risk, as a schema change left it
what a DO block does to the schema, where PostgreSQL is
\again
\accept
\expect consistent
