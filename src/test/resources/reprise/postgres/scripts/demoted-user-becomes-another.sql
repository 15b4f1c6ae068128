-- A replay's sessions may become anyone, which a user who is no longer a superuser may not.
\servers
CREATE ROLE chief LOGIN SUPERUSER PASSWORD 'x'; CREATE ROLE typist
\clients 1 1 user=chief password=x
SET SESSION AUTHORIZATION typist
SELECT current_user
\test
ALTER ROLE chief NOSUPERUSER
\expect inconclusive
\counts mismatches=0 undecidable=1
