# Wrong rows at a cut give `inconclusive`, never a regression, on a clone as on a restored base.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_clones.sh"
archiving_servers
setup -c 'CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)'
backup; cluster
if [ -z "${CONTROL:-}" ]; then start_without_copy; else start; fi
{ echo 'ALTER TABLE t ADD unknown bool DEFAULT (1 = NULL);'; repeat 40 'SELECT unknown FROM t WHERE id = 1'; } | q "$GW" >/dev/null
stop
[ -n "${CONTROL:-}" ] || { recover lsn "$(recover_to lsn)"; adopt; }
q "$SERVER" -c 'ALTER SYSTEM SET transform_null_equals = on' -c 'SELECT pg_reload_conf()' >/dev/null
expect 'inconclusive|refused' --from 30
