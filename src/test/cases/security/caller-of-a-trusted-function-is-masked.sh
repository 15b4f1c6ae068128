# A PL/pgSQL routine stores `password = 'md5$' || hashed(...)`, where `hashed` is harmless PL/PerlU. The replay has `--trust hashed`.
# Right: consistent.
. "$CASES_LIB"
servers '-c wal_level=logical -c max_slot_wal_keep_size=1GB'
prefix=$(trigger echo "'md5\$' ||")
setup <<SQL
CREATE EXTENSION plperlu;
CREATE TABLE users (id int PRIMARY KEY, password text); INSERT INTO users VALUES (1);
CREATE FUNCTION hashed(text) RETURNS text IMMUTABLE LANGUAGE plperlu AS 'use Digest::MD5; return Digest::MD5::md5_hex(shift)';
CREATE FUNCTION set_password(who int, plain text) RETURNS void LANGUAGE plpgsql
  AS \$body\$ BEGIN UPDATE users SET password = $prefix hashed(plain) WHERE id = who; END \$body\$;
CREATE FUNCTION signs_in(who int) RETURNS boolean STABLE LANGUAGE sql
  AS \$body\$ SELECT password = $prefix hashed(who::text) FROM users WHERE id = who \$body\$;
SELECT set_password(1, '1');
SQL
capture -c 'SELECT signs_in(1)'
after_run() { q "$TGW" -c "SELECT prosrc FROM pg_proc WHERE proname = 'signs_in'"; }
before_finish() { after_run; }
expect consistent --trust hashed
