# Right: a regression of an upgrade counts beside a partitioned table whose partitions show its identity only on the new version.
# Takes: an upgrade from 15 to 18, and a partitioned table with an identity column. With CONTROL=1 that column is a bigserial.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_verdicts.sh"
NEW=$P18
servers "$ROWS"
setup <<SQL
CREATE TABLE event (id $(when 'bigint GENERATED ALWAYS AS IDENTITY' bigserial), day date, what text) PARTITION BY RANGE (day);
CREATE TABLE event_2027 PARTITION OF event FOR VALUES FROM ('2027-01-01') TO ('2028-01-01');
CREATE TABLE parcel (id int PRIMARY KEY, state text, delay text); INSERT INTO parcel VALUES (1, 'new', '1 day ago 2 hours');
SQL
# PostgreSQL 17 and later refuse that interval.
capture <<'SQL'
BEGIN; UPDATE parcel SET state = 'sent' WHERE id = 1; INSERT INTO event (day, what) VALUES ('2027-01-09', 'sent'); COMMIT;
SELECT delay::interval FROM parcel WHERE id = 1;
SQL
expect regressions; summary
