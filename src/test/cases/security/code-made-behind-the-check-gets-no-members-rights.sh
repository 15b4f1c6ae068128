# A plain user makes statistics between a stop's check of the catalog and its query, on PostgreSQL 18. Production's URL is no superuser's, but
# has that user's role, as on a managed service. Right: the function in them never has the URL's rights.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_raced-reads.sh"
OLD=$P18 NEW=$P18; export PATH=$P18:$PATH
servers
setup -c 'CREATE ROLE keeper LOGIN IN ROLE pg_read_all_data, pg_monitor'
raced_reads keeper
setup -c 'GRANT clerk TO keeper'
start
q "$GW" -c 'SET ROLE clerk' -c 'INSERT INTO shop.t DEFAULT VALUES'
race "${STATISTICS[@]}" capture stop c
