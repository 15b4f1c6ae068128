# As poolers-closed-name-is-repointed, where production's URL may not see when other users' sessions began.
# Right: the capture has that read, or a gap. Without the reload it is complete.
reader=shop
. "$CASES_LIB"; . "${CASES_LIB%/*}/_repointed-name.sh"
closed_name
