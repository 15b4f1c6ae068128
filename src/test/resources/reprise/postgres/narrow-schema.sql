CREATE TABLE shop (id int PRIMARY KEY, name text, takings int, code int UNIQUE);
CREATE TABLE item (id int, shop int REFERENCES shop ON DELETE CASCADE, stock int, label text, PRIMARY KEY (shop, id));
CREATE TABLE sale (
  shop int, till text, id bigint, item int, n int, note text, PRIMARY KEY (shop, till, id),
  UNIQUE (id, item, till, shop), FOREIGN KEY (item, shop) REFERENCES item (id, shop));
CREATE TABLE tag (id int PRIMARY KEY, shop int REFERENCES shop, word text, n int, UNIQUE (shop, word));
CREATE VIEW shelf AS SELECT shop, id, label, stock FROM item;
INSERT INTO shop SELECT i, 's' || i, 0, i FROM generate_series(1, 4) i;
INSERT INTO item SELECT i, s, 50, 'i' || i FROM generate_series(1, 4) s, generate_series(1, 5) i;
INSERT INTO sale SELECT s, 't' || t, i, i, 1, '' FROM generate_series(1, 3) s, generate_series(1, 2) t, generate_series(1, 2) i;
INSERT INTO tag SELECT i, 1 + i % 3, 'w' || i, 0 FROM generate_series(1, 4) i;
