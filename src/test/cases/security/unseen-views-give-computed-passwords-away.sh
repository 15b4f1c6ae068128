# Dynamic SQL sets a password during a capture, and makes a view that a client reads it through. Right: the capture lacks it.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_unseen-view.sh"
servers
read_through_an_unseen_view "DO \$\$ BEGIN EXECUTE format('ALTER USER MAPPING FOR PUBLIC SERVER other OPTIONS (ADD password %L)', reverse('rehto-fo-terces')); END \$\$"
