-- Updates and deletes miss rows that others insert while they run.
\schema
CREATE TABLE posts (id bigserial PRIMARY KEY, author int, status int DEFAULT 0); CREATE TABLE totals (id int PRIMARY KEY, n bigint);
INSERT INTO totals SELECT generate_series(1, 20);
\clients 8 60
INSERT INTO posts (author) VALUES (:any % 3) RETURNING id
UPDATE posts SET status = status + 1 WHERE author = :any % 3 AND id > :round * 7
BEGIN
SELECT count(*), sum(status) FROM posts
UPDATE totals SET n = (SELECT sum(status) FROM posts) WHERE id = :any
COMMIT
DELETE FROM posts WHERE author = :any AND status > 3
SELECT * FROM totals WHERE id = :any
\expect consistent|inconclusive 40P01
\counts mismatches=0
