# A pooled session gets 1,500 unnamed cursors in one result, some behind long values, and some in several fetches. It reads the first and last of each.
# Right: `consistent`, and the one FETCH that a change alters is undecidable. Promises B2, B3.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_interleaving.sh"
lines() { echo "CREATE OR REPLACE FUNCTION lines(id int) RETURNS refcursor LANGUAGE plpgsql AS 'DECLARE c refcursor; BEGIN OPEN c FOR SELECT $1 AS n; RETURN c; END'"; }
servers; setup -c "$(lines id)"
clients <<'PY'
import asyncio, asyncpg
async def main():
    pooled = await asyncpg.connect(sys.argv[1])
    await pooled.execute('SELECT lines(1)')
    start()
    query = "SELECT repeat('x', $2), lines(id) FROM generate_series(1, $1::int) id"
    async def read(rows):
        for row in rows[0], rows[-1]: await pooled.execute(f'FETCH ALL FROM "{row[1]}"')
    for count, width in (1500, 1), (2, 3000), (2, 3_000_000):
        async with pooled.transaction(): await read(await pooled.fetch(query, count, width))
    async with pooled.transaction(): await read([row async for row in pooled.cursor(query, 200, 1, prefetch=30)])
asyncio.run(main())
PY
expect consistent
change -c "$(lines 'id % 1500')"; expect inconclusive
jq -e '.mismatches == 0 and .undecidable == 1' "$W/run.json" >/dev/null || fail "more than that FETCH differs"
