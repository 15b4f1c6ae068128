\clients 1 1
CREATE TEMP TABLE notes (v int, at timestamptz DEFAULT now())
INSERT INTO notes (v) VALUES (1) RETURNING at
\expect consistent
