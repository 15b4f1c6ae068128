# Pooled sessions' statements keep their parameters' types through migrations before and during the capture, and through a new search path.
# Right: `consistent` on an unchanged server and with a new index. A type that a change to the test database alters is a mismatch. Promises B2, B3, V6.
. "$CASES_LIB"; . "${CASES_LIB%/*}/_interleaving.sh"
servers; setup <<'SQL'
CREATE TYPE mood AS ENUM ('calm');
CREATE TABLE t (id int PRIMARY KEY, name varchar(9), mood mood);
CREATE TABLE u (id int); CREATE SCHEMA wide; CREATE TABLE wide.u (id bigint);
CREATE TABLE kept (id int);
SQL
clients <<'PY'
import asyncio, asyncpg, contextlib
async def main():
    pooled = await asyncpg.connect(sys.argv[1])
    put, other, kept = 'INSERT INTO t VALUES ($1, $2, $3)', 'INSERT INTO u VALUES ($1)', 'SELECT count(*) FROM kept WHERE id = $1'
    await pooled.execute(put, 1, 'a', 'calm'); await pooled.execute(other, 1); await pooled.fetch(kept, 1)
    unrun = await pooled.prepare('DELETE FROM t WHERE id = $1')
    await pooled.execute('SELECT 1')
    run(b, 'ALTER TABLE t ALTER id TYPE bigint')
    start()
    run(b, 'ALTER TABLE t ALTER name TYPE text')
    for id in 1, 2, 3:
        with contextlib.suppress(asyncpg.UniqueViolationError): await pooled.execute(put, id, 'b', 'calm')
    await (await pooled.prepare(put)).fetch(2 ** 40, 'c', 'calm')
    await pooled.execute(put, 4, 'd', 'calm')
    await pooled.fetch(kept, 1)
    await pooled.execute('SET search_path = wide'); await pooled.execute(other, 2)
asyncio.run(main())
PY
expect consistent
change -c 'CREATE INDEX ON t (name)'; expect consistent
change -c 'ALTER TABLE kept ALTER id TYPE bigint'; expect regressions
