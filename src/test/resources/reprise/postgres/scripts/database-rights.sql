-- Rights in the database itself, which a dump leaves out.
\servers
CREATE ROLE landlord; CREATE ROLE builder; CREATE ROLE visitor
\schema
ALTER DATABASE postgres OWNER TO landlord; GRANT CREATE, TEMP ON DATABASE postgres TO builder; REVOKE TEMP ON DATABASE postgres FROM PUBLIC;
\clients 1 1
SET ROLE landlord
CREATE SCHEMA one
DROP SCHEMA one
SET ROLE builder
CREATE SCHEMA two
DROP SCHEMA two
SET ROLE visitor
CREATE TEMP TABLE scratch (v int)
\expect consistent 42501
