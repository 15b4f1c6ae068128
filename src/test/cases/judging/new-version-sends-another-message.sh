# Version 18 sends one more INFO for an ANALYZE VERBOSE, and the upgrade is `consistent`.
# Right: `inconclusive`. CONTROL=1 stays on production's version, which is `consistent`.
# Cause: a capture keeps nothing of a statement's own messages below WARNING, since they vary on one version too.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_verdicts.sh"
NEW=$(when "$P18" "$P15")
servers; setup -c 'CREATE TABLE t AS SELECT 1 AS n'
capture -c 'ANALYZE VERBOSE t'
expect 'consistent|inconclusive'
sent=$(q "$TGW" -c 'ANALYZE VERBOSE t' 2>&1 | grep -c '^INFO')
[ $((sent - $(grep -c '^INFO' "$W/client.out"))) = "$(when 1 0)" ] || fail "set-up: the test server sends $sent messages"
[ "$got" = "$(when inconclusive consistent)" ] || fail "the verdict is $got"
