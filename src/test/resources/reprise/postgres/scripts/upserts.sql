\schema
CREATE TABLE u (id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY, email text UNIQUE, n int DEFAULT 0, token uuid DEFAULT gen_random_uuid(), updated_at timestamptz DEFAULT CURRENT_TIMESTAMP);
CREATE FUNCTION touch() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.updated_at = now(); RETURN NEW; END';
CREATE TRIGGER touch BEFORE UPDATE ON u FOR EACH ROW EXECUTE FUNCTION touch();
\clients 8 25
INSERT INTO u (email) VALUES ('e:any') ON CONFLICT (email) DO UPDATE SET n = u.n + 1 RETURNING *
INSERT INTO u (email) VALUES ('e:any') ON CONFLICT DO NOTHING RETURNING *
INSERT INTO u (email) VALUES ('e:any') RETURNING *
DELETE FROM u WHERE email = 'e:any' RETURNING id
SELECT * FROM u ORDER BY id
\expect consistent|inconclusive 23505
