-- A table holds the key that other SQL derives from the database's name. In a replay they differ.
\schema
CREATE TABLE keys AS SELECT hashtext(current_database()) AS key;
\clients 1 2
SELECT pg_advisory_lock(hashtext(current_database()))
SELECT pg_advisory_unlock(key) FROM keys
@other SELECT pg_advisory_xact_lock(hashtext(current_database()))
SELECT pg_advisory_lock(key) FROM keys
SELECT pg_advisory_unlock(hashtext(current_database()))
\expect quiet
\counts undecidable<=10
