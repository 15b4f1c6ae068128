# Right: Prometheus accepts the alert rules, and each fires on its fault and not on a healthy node.
. "$CASES_LIB"
trap 'rm -rf "$W"' EXIT
tests=${CASES_LIB%/*}/_alerts-test.yml
promtool check rules docs/guides/alerts.yml && promtool test rules "$tests" || fail "promtool rejects the rules"
diff <(sed -n 's/.*- alert: //p' docs/guides/alerts.yml) <(sed -n 's/.*alertname: //p' "$tests") || fail "an alert has no test"
