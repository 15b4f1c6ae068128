# A view uses XMLSERIALIZE. An untouched clone is taken from 15 to 18 with pg_upgrade, and then adopted.
# Right: it is adopted, and the replay is consistent.
# Takes: plain use.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_clones.sh"
archiving_servers; accounts
setup -c 'CREATE VIEW export AS SELECT xmlelement(name note, note)::text AS body FROM account'
trigger setup -c 'CREATE OR REPLACE VIEW export AS SELECT xmlserialize(content xmlelement(name note, note) AS text) AS body FROM account'
backup; start_without_copy; work; stop
recover lsn "$(recover_to lsn)"; upgrade
for url in "$DIRECT" "$CLONE"; do q "$url" -c "SELECT pg_get_viewdef('export')"; done
adopt; expect consistent
