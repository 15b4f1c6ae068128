\schema
CREATE TABLE users (id bigserial PRIMARY KEY, email varchar NOT NULL UNIQUE, name varchar, posts_count int DEFAULT 0, lock_version int DEFAULT 0, created_at timestamp(6) DEFAULT now());
CREATE TABLE posts (id bigserial PRIMARY KEY, user_id bigint REFERENCES users, title text, score float8 DEFAULT 0, created_at timestamp(6) DEFAULT CURRENT_TIMESTAMP);
INSERT INTO users (email, name) SELECT 'u' || i, 'n' || i % 4 FROM generate_series(1, 20) i;
\clients 8 25 prepareThreshold=1
SELECT 1 AS one FROM "users" WHERE "users"."name" = 'n1' LIMIT 1
BEGIN
INSERT INTO "posts" ("user_id", "title", "score") VALUES (:any, 't:any', :any / 3.0) RETURNING "id"
UPDATE "users" SET "posts_count" = COALESCE("posts_count", 0) + 1 WHERE "users"."id" = :any
COMMIT
SELECT "posts".* FROM "posts" INNER JOIN "users" ON "users"."id" = "posts"."user_id" WHERE "users"."email" = 'u:any' ORDER BY "posts"."id" DESC LIMIT 5
SELECT "posts"."id" FROM "posts" ORDER BY "posts"."score" DESC
SELECT "users"."id" FROM "users" ORDER BY lower(name)
SELECT users.name, COUNT(posts.id) FROM users LEFT OUTER JOIN posts ON posts.user_id = users.id GROUP BY users.id ORDER BY COUNT(posts.id) DESC, users.id LIMIT 3
SELECT users.id FROM users LEFT OUTER JOIN posts ON posts.user_id = users.id GROUP BY users.id ORDER BY max(posts.created_at) DESC NULLS LAST
UPDATE "users" SET "name" = 'n:any', "lock_version" = :round + 1 WHERE "users"."id" = :any AND "users"."lock_version" <= :round
SELECT DISTINCT users.* FROM users JOIN posts ON posts.user_id = users.id ORDER BY users.name
SELECT COUNT(*) FROM (SELECT 1 AS one FROM "posts" LIMIT 10 OFFSET 5) subquery_for_count
\expect consistent 40P01 25P02
