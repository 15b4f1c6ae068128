-- A client's start-up sets what only a superuser may, and its user no longer is one.
\servers
CREATE ROLE loader LOGIN SUPERUSER PASSWORD 'x'
\clients 1 1 user=loader password=x options=-csession_replication_role=replica
SELECT 1
\test
ALTER ROLE loader NOSUPERUSER
\expect inconclusive
\says
permission denied to set parameter "session_replication_role"
