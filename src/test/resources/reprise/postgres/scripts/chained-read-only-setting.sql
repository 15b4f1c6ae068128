-- A chained transaction is read-only if a setting made the one before it so.
\schema
CREATE TABLE parcel (id int);
\clients 1 1
BEGIN
SELECT set_config('transaction_read_only', 'on', true)
COMMIT AND CHAIN
INSERT INTO parcel VALUES (1)
ROLLBACK
BEGIN
SET transaction_read_only = on
COMMIT AND CHAIN
INSERT INTO parcel VALUES (2)
ROLLBACK
\expect consistent 25006
