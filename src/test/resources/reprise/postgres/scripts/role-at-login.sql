-- A session has the role that its start-up or its user's defaults give it, also after a pool's reset.
\servers
CREATE ROLE deputy; CREATE ROLE asks LOGIN PASSWORD 'x' IN ROLE deputy; CREATE ROLE gets LOGIN PASSWORD 'x' IN ROLE deputy; ALTER ROLE gets SET role = deputy;
CREATE ROLE lacks LOGIN PASSWORD 'x'; ALTER ROLE lacks SET role = deputy
\clients 1 1 user=asks password=x options=-crole=deputy
SELECT current_user, session_user
\clients 1 1 user=gets password=x
SELECT current_user, session_user
SET ROLE NONE
SELECT current_user
DISCARD ALL
SELECT current_user
\clients 1 1 user=lacks password=x
SET SESSION AUTHORIZATION deputy
SELECT current_user
\expect consistent 42501
