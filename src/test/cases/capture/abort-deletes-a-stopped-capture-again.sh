# The second twenty rounds of abort-deletes-a-stopped-capture. Forty need more processor time than a case has on a slow machine.
. "$CASES_LIB"
. "$(dirname "$0")/_abort-races-a-stop.sh"
