# A client sets a password during a capture, and another gateway's client reads it through a view that dynamic SQL made. Right: the capture lacks it.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_unseen-view.sh"
GATEWAYS=2
servers
read_through_an_unseen_view "ALTER USER MAPPING FOR PUBLIC SERVER other OPTIONS (ADD password 'secret-of-other')"
