# A baseline was clean. In a later restore the test disk has no room for temporary files while a partitioned table's foreign key is checked.
# Right: the restore fails and says why, since a clean run excuses nothing that a restore lacks. With room again it is consistent. Promises B3, R2.
. "$CASES_LIB"
before_start() { echo "maintenance_work_mem = 1MB" | tee -a "$W"/{production,test}/postgresql.conf >/dev/null; } # So that small tables need temporary files.
servers
setup <<'SQL'
CREATE TABLE customer (id text PRIMARY KEY);
CREATE TABLE sale (day int, who text REFERENCES customer) PARTITION BY LIST (day);
CREATE TABLE sale_1 PARTITION OF sale DEFAULT;
SET session_replication_role = replica;
INSERT INTO customer SELECT md5(id::text) FROM generate_series(1, 60000) AS id;
INSERT INTO sale SELECT 1, id FROM customer;
SQL
capture -c "INSERT INTO sale VALUES (1, 'nobody')" -c 'SELECT count(*) FROM sale'
expect consistent
r clean >/dev/null # As on another server, there is no template.
small=$W/test/base/pgsql_tmp
after_finish() { umount "$small"; }
mkdir -p "$small" && mount -t tmpfs -o "size=$([ -n "${CONTROL:-}" ] && echo 100 || echo 1)m,uid=$(id -u postgres),mode=700" tmpfs "$small" || fail "set-up: mount"
[ -n "${CONTROL:-}" ] || expect 'FK CONSTRAINT .*No space left.*'
mount -o remount,size=100m "$small" || fail "set-up: remount"
expect consistent
