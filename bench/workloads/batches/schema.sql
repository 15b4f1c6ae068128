CREATE TABLE accounts (id int PRIMARY KEY, region int NOT NULL, cents bigint NOT NULL, note text, updated_at timestamptz NOT NULL DEFAULT now());
CREATE INDEX ON accounts (region);
CREATE TABLE imports (id bigserial PRIMARY KEY, account int NOT NULL, cents int NOT NULL, at timestamptz NOT NULL DEFAULT now());
INSERT INTO accounts SELECT i, (i - 1) / 200000, i % 9000, 'account ' || i FROM generate_series(1, 600000) i;
