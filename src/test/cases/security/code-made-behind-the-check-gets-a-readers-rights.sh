# A plain user makes statistics between a stop's check of the catalog and its query. Production's URL may read everything, but not act as that user.
# Right: the function in them never has the URL's rights. Cause: only a member of a role can give it the function that confines a query.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_raced-reads.sh"
servers
setup -c 'CREATE ROLE keeper LOGIN IN ROLE pg_read_all_data, pg_monitor'
raced_reads keeper
start
race "${STATISTICS[@]}" capture stop c
