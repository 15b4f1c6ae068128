-- A default role that its user lacks is ignored, and dropping one leads to the user.
\with no-superuser
\servers
CREATE ROLE deputy; CREATE USER gets PASSWORD 'x' IN ROLE deputy; CREATE USER lacks PASSWORD 'x';
ALTER ROLE gets SET role = deputy; ALTER ROLE lacks SET role = deputy; GRANT gets, lacks TO admin
\clients 1 1 user=lacks password=x
SELECT current_user
\clients 1 1 user=gets password=x
SELECT current_user
SET ROLE NONE
SELECT current_user
\expect quiet
\counts undecidable=1
