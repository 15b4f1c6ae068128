# The only gateway is paused during a capture with row changes, and production's URL may not read the server's files.
# Right: a smart shutdown with no client left does not wait for the slot to time out.
# Cluster: cold
fault=STOP reader=shop
. "$CASES_LIB"; . "${CASES_LIB%/*}/_smart-shutdown.sh"
