-- The restore may not give the database this setting, so each session gets it.
\with no-superuser
\schema
RESET ROLE;
DO $$ BEGIN EXECUTE format('ALTER DATABASE %I SET app.region = north', current_database()); END $$;
\clients 1 1
SELECT current_setting('app.region')
\expect consistent
