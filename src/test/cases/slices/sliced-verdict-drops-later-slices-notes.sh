# Four or more slices with mended writes.
# Right: the verdict counts the mended statements, and after an upgrade names those that the new version did not run.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_verdicts.sh"
NEW=$P18
servers "$ROWS"
setup -c 'CREATE TABLE scan (id int PRIMARY KEY, lot float8)' -c 'CREATE TABLE sample (id int PRIMARY KEY)'
{ for i in $(seq 400); do
    if [ $((i * i % 401)) -lt "$i" ]; then echo "INSERT INTO scan VALUES ($i, random());"; else echo "INSERT INTO scan VALUES ($i);"; fi
  done
  echo 'INSERT INTO sample SELECT id FROM scan WHERE random() < 0.5;'; } >"$W/load.sql"
capture -f "$W/load.sql"
expect consistent --allow-undecidable 100 --slices "$(when 5 2)"
jq -r .reason "$W/run.json" | tee "$W/reason"
counted=$(grep -oP "production's rows: \K\d+" "$W/reason" | jq -s add) mended=$(jq .undecidable "$W/run.json")
[ "$counted" = "$mended" ] && grep -q public.sample "$W/reason" ||
  fail "consistent, with $counted of $mended mended statements counted, and $(grep -c public.sample "$W/reason") mentions of the write that the new version did not run"
