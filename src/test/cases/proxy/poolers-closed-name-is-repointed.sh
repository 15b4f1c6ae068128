# A reload points a pooler's name at production just ahead of an idle session's last read, and the gateway cannot log in under that name.
# Right: the capture has that read, or a gap. Without the reload it is complete.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_repointed-name.sh"
closed_name
