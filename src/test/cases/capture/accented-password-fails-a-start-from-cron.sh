# Class: PROMISE
# Right: a cluster that captures and replays from a terminal also does so from cron or a service, which have no locale (PP1, PR1).
# Takes: plain use: a password that is not ASCII, even if percent-encoded, and no UTF-8 locale.
. "$CASES_LIB"
export LC_ALL=C.UTF-8
before_start() { sed -i '1i host all admin 127.0.0.1/32 scram-sha-256' "$W/production/pg_hba.conf"; }
servers
setup -c "CREATE ROLE admin LOGIN SUPERUSER PASSWORD 'sésame'; CREATE TABLE parcel (id int PRIMARY KEY)"
q "$SERVER" -c 'CREATE ROLE admin LOGIN SUPERUSER'
cluster "postgresql://admin:s%C3%A9same@127.0.0.1:$PP/app"
trigger export LC_ALL=C
r check >"$W/check.log" 2>&1 || fail "check: $(tail -1 "$W/check.log")"
start; stop
