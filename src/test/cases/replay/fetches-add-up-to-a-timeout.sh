# A client with a statement_timeout of 3 s reads a cursor in fetches of 0.2 s each, as asyncpg's cursors and JDBC's fetch size do. Its query may draw from a
# sequence. Through a recording gateway it gets 57014 once its fetches add up to the timeout, and its transaction is lost.
# Right: each fetch has the whole timeout, as on a direct connection. Promise: X2.
# Cause: an Execution keeps one TimeLimit for all of its portal's Executes, and spentMicros is never reset, though a Sync ends the server's timer.
# Cores: 2, exclusive
. "$CASES_LIB"; . "${CASES_LIB%/*}/_same-as-direct.sh"
servers
twins -c "CREATE TABLE labels (id serial, parcel int);
  CREATE FUNCTION label(n int) RETURNS int LANGUAGE plpgsql AS 'BEGIN PERFORM pg_sleep(0.1); INSERT INTO labels (parcel) VALUES (n); RETURN n; END'"
recording
same_as_direct <<'PY'
import asyncio, asyncpg
async def read():
    c = await asyncpg.connect(URL, server_settings={"statement_timeout": "3000"})
    try:
        async with c.transaction():
            return len([row async for row in c.cursor("SELECT label(n) FROM generate_series(1, 50) n", prefetch=2)])
    except asyncpg.PostgresError as error:
        return f"{error.sqlstate} {error}"
print(asyncio.run(read()), "and", value("SELECT count(*) FROM labels"), "rows stored")
PY
