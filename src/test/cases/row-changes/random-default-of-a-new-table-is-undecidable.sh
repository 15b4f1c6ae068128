# A migration makes a table with a UUID default, in a capture with row changes. Its rows get other values in a replay, so their reads are undecidable.
# Right: consistent. CONTROL=1 makes the table before the start.
. "$CASES_LIB"
servers "-c wal_level=logical"
make='CREATE TABLE IF NOT EXISTS m (id int PRIMARY KEY, u uuid DEFAULT gen_random_uuid())'
[ -z "${CONTROL:-}" ] || { setup -c "$make"; make='SELECT 1'; }
capture -c "$make" -c 'INSERT INTO m VALUES (1)' -c 'TABLE m'
expect consistent
