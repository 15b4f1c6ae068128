# A client makes a partition whose bounds read the clock, and inserts the time. CONTROL=1 attaches one instead.
# Right: `consistent`. Promise B3.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_verdicts.sh"
servers
setup -c 'CREATE TABLE scan (at timestamptz) PARTITION BY RANGE (at)' -c 'CREATE TABLE spare (LIKE scan)'
capture <<SQL
$(when 'CREATE TABLE scan_next PARTITION OF scan' 'ALTER TABLE scan ATTACH PARTITION spare') FOR VALUES FROM (now()) TO (now() + interval '1 day');
INSERT INTO scan VALUES (now());
SELECT * FROM scan;
SQL
expect consistent
