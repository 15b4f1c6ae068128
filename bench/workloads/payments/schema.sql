CREATE TABLE balances (customer_id bigint PRIMARY KEY, owed numeric(14, 2) NOT NULL);
CREATE TABLE invoices (id bigserial PRIMARY KEY, order_id bigint NOT NULL UNIQUE, customer_id bigint NOT NULL, amount numeric(12, 2) NOT NULL, paid_at timestamptz);
CREATE TABLE payments (id uuid PRIMARY KEY DEFAULT gen_random_uuid(), invoice_id bigint NOT NULL REFERENCES invoices, amount numeric(12, 2) NOT NULL);
CREATE TABLE jobs (id bigserial PRIMARY KEY, kind text NOT NULL, order_id bigint NOT NULL, run_at timestamptz NOT NULL DEFAULT now());
CREATE TABLE notifications (job_id bigint PRIMARY KEY, kind text NOT NULL, order_id bigint NOT NULL, sent_at timestamptz NOT NULL DEFAULT now());
INSERT INTO balances SELECT i, 0 FROM generate_series(1, 5000) i;
INSERT INTO invoices (order_id, customer_id, amount) SELECT -i, i, 5 FROM generate_series(1, 5000) i;
CREATE PROCEDURE pay_invoice(paid_order bigint) LANGUAGE plpgsql AS $$
DECLARE invoice invoices;
BEGIN
  UPDATE invoices SET paid_at = now() WHERE order_id = paid_order AND paid_at IS NULL RETURNING * INTO invoice;
  IF FOUND THEN
    INSERT INTO payments (invoice_id, amount) VALUES (invoice.id, invoice.amount);
    UPDATE balances SET owed = owed - invoice.amount WHERE customer_id = invoice.customer_id;
  END IF;
END $$;
CREATE FUNCTION charge() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN UPDATE balances SET owed = owed + NEW.amount WHERE customer_id = NEW.customer_id; RETURN NULL; END $$;
CREATE TRIGGER charge AFTER INSERT ON invoices FOR EACH ROW EXECUTE FUNCTION charge();
