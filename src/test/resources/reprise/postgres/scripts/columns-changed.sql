-- The same bytes under another name or type, seven times in each protocol.
\schema
CREATE TYPE mood AS ENUM ('sad'); CREATE TYPE other AS ENUM ('sad');
CREATE VIEW renamed AS SELECT 1 AS a; CREATE VIEW retyped AS SELECT 1 AS a; CREATE VIEW moods AS SELECT 'sad'::mood AS a; CREATE VIEW wider AS SELECT 1 AS a WHERE false;
\clients 1 7 binaryTransfer=false
SELECT * FROM renamed
SELECT * FROM retyped
SELECT * FROM moods
SELECT * FROM wider
\clients 1 7 preferQueryMode=simple
SELECT * FROM renamed
SELECT * FROM retyped
SELECT * FROM moods
SELECT * FROM wider
\test
ALTER VIEW renamed RENAME a TO b; DROP VIEW retyped, moods; CREATE VIEW retyped AS SELECT '1' AS a; CREATE VIEW moods AS SELECT 'sad'::other AS a;
CREATE OR REPLACE VIEW wider AS SELECT 1 AS a, 2 AS b WHERE false
\expect regressions
\counts mismatches=56
