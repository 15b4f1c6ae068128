-- The tables of the `depot` workload. :rows is the number of items, which each of 8 warehouses stocks.

CREATE TABLE warehouses (
  id integer PRIMARY KEY,
  code text NOT NULL UNIQUE,
  dispatched bigint NOT NULL DEFAULT 0,
  last_dispatch_at timestamptz) WITH (fillfactor = 10);

CREATE TABLE items (
  id serial PRIMARY KEY,
  sku text NOT NULL UNIQUE,
  family integer NOT NULL,
  grams integer NOT NULL,
  cost numeric(10, 2) NOT NULL);

CREATE TABLE stock (
  warehouse_id integer NOT NULL,
  item_id integer NOT NULL,
  on_hand bigint NOT NULL,
  reserved bigint NOT NULL DEFAULT 0 CHECK (reserved >= 0),
  counted_at timestamptz,
  PRIMARY KEY (item_id, warehouse_id)) WITH (fillfactor = 70);

CREATE TABLE carrier_rates (
  zone integer PRIMARY KEY,
  price numeric(10, 2) NOT NULL,
  updated_at timestamptz NOT NULL DEFAULT now());

CREATE TABLE shipments (
  id bigserial PRIMARY KEY,
  reference uuid NOT NULL UNIQUE,
  warehouse_id integer NOT NULL REFERENCES warehouses,
  status text NOT NULL DEFAULT 'reserved',
  postage numeric(10, 2) NOT NULL,
  created_at timestamptz NOT NULL DEFAULT now(),
  dispatched_at timestamptz);

CREATE TABLE shipment_lines (
  shipment_id bigint NOT NULL REFERENCES shipments,
  item_id integer NOT NULL REFERENCES items,
  quantity integer NOT NULL,
  grams integer NOT NULL,
  PRIMARY KEY (shipment_id, item_id));

CREATE TABLE pick_tasks (
  id bigserial PRIMARY KEY,
  shipment_id bigint NOT NULL REFERENCES shipments,
  warehouse_id integer NOT NULL,
  queued_at timestamptz NOT NULL DEFAULT now());

CREATE TABLE movements (
  id bigserial PRIMARY KEY,
  warehouse_id integer NOT NULL,
  item_id integer NOT NULL,
  quantity integer NOT NULL,
  reason text NOT NULL,
  moved_at timestamptz NOT NULL DEFAULT clock_timestamp());
CREATE INDEX ON movements (item_id, id);

CREATE TABLE scans (
  id bigserial PRIMARY KEY,
  shipment_id bigint NOT NULL,
  place text NOT NULL,
  scanned_at timestamptz NOT NULL DEFAULT clock_timestamp());
CREATE INDEX ON scans (shipment_id, id);

INSERT INTO warehouses (id, code) SELECT n, 'W' || n FROM generate_series(1, 8) n;
INSERT INTO items (sku, family, grams, cost)
  SELECT 'SKU-' || n, n % 40, 50 + n % 5000, 1 + n % 9973 / 100.0 FROM generate_series(1, :rows) n;
INSERT INTO stock (warehouse_id, item_id, on_hand)
  SELECT w.id, i.id, 1000000 FROM items i, warehouses w ORDER BY i.id, w.id;
ALTER TABLE stock ADD FOREIGN KEY (warehouse_id) REFERENCES warehouses, ADD FOREIGN KEY (item_id) REFERENCES items;
INSERT INTO carrier_rates (zone, price) SELECT n, 3 + n / 10.0 FROM generate_series(1, 100) n;
INSERT INTO shipments (reference, warehouse_id, status, postage, dispatched_at)
  SELECT gen_random_uuid(), 1 + n % 8, 'dispatched', 5, now() FROM generate_series(1, :rows) n;
INSERT INTO shipment_lines SELECT s.id, i.id, 1, i.grams FROM shipments s JOIN items i ON i.id = s.id;
INSERT INTO movements (warehouse_id, item_id, quantity, reason) SELECT warehouse_id, id, -1, 'pick' FROM shipments;
INSERT INTO scans (shipment_id, place) SELECT id, 'hub ' || id % 20 FROM shipments;

ANALYZE warehouses, items, stock, carrier_rates, shipments, shipment_lines, movements, scans;
