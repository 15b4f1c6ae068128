-- Production's new indexes turn rows away, and later commands name them.
\schema
CREATE TABLE member (id int PRIMARY KEY, email text); INSERT INTO member VALUES (1, 'a');
CREATE TABLE parcels (id int PRIMARY KEY, kg int);
\clients 1 1
CREATE INDEX CONCURRENTLY ON parcels ((100 / kg))
INSERT INTO parcels VALUES (1, 0)
TABLE parcels
CREATE UNIQUE INDEX CONCURRENTLY one_email ON member (email)
INSERT INTO member VALUES (2, 'a')
TABLE member
INSERT INTO member VALUES (3, 'a') ON CONFLICT DO NOTHING
INSERT INTO member VALUES (4, 'a') ON CONFLICT (email) DO UPDATE SET id = 5
TABLE member
DROP INDEX parcels_expr_idx
ALTER TABLE member ADD UNIQUE USING INDEX one_email
\expect quiet 22012 23505
\counts undecidable<=11 final_state="different"
