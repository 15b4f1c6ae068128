# Code that reaches outside runs only if --trust names it. An `adopt` and a `replay` without it cut that code off, or refuse.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_clones.sh"
archiving_servers
setup <<SQL
CREATE EXTENSION plperlu;
CREATE FUNCTION send_mail() RETURNS int LANGUAGE plperlu AS 'open(OUT, ">>", "$W/outbox"); print OUT "sent\n"; close OUT; 1';
SQL
backup; start_without_copy
q "$GW" -c 'SELECT send_mail()' >/dev/null
stop
recover lsn "$(recover_to lsn)"
adopt $(trigger echo --trust send_mail)
r adopt c >"$W/adopt.log" 2>&1 || { [ $? = 3 ] && exit 0; fail "adopt: $(tail -1 "$W/adopt.log")"; }
expect 'consistent|inconclusive|refused'
[ "$(wc -l <"$W/outbox")" = 1 ] || fail "after an adopt and a replay, both without --trust, the mail was sent again ($got)"
