CREATE TABLE orders (id int PRIMARY KEY, cents int NOT NULL);
CREATE TABLE order_log (at timestamptz NOT NULL DEFAULT now(), order_id int NOT NULL, sample bigint, detail text);
CREATE INDEX ON order_log (at);
INSERT INTO orders SELECT i, 0 FROM generate_series(1, 100000) i;
INSERT INTO order_log SELECT '2020-01-01'::timestamptz + i * interval '1 minute', i % 100000, i, md5(i::text) FROM generate_series(1, 1000000) i;
CREATE FUNCTION log_change() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
  INSERT INTO order_log (order_id, sample, detail) VALUES (NEW.id, random() * 1000000, to_jsonb(NEW)::text);
  RETURN NULL;
END $$;
CREATE TRIGGER log_change AFTER UPDATE ON orders FOR EACH ROW EXECUTE FUNCTION log_change();
