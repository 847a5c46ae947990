-- The order workload with 36 monthly partitions of orders, an updated_at trigger and an outbox.
CREATE TABLE inventory (
    sku          integer PRIMARY KEY,
    description  text NOT NULL,
    unit_price   numeric(10, 2) NOT NULL,
    reserved     bigint NOT NULL DEFAULT 0 CHECK (reserved >= 0)
);

CREATE TABLE orders (
    order_id     bigserial,
    customer_id  integer NOT NULL,
    status       varchar(16) NOT NULL DEFAULT 'placed',
    address      text NOT NULL,
    created_at   timestamptz NOT NULL DEFAULT now(),
    updated_at   timestamptz,
    PRIMARY KEY (order_id, created_at)
) PARTITION BY RANGE (created_at);
DO $$ BEGIN
    FOR month IN -33..2 LOOP
        EXECUTE format('CREATE TABLE orders_%s PARTITION OF orders FOR VALUES FROM (%L) TO (%L)', month + 33,
                       date_trunc('month', now()) + month * interval '1 month',
                       date_trunc('month', now()) + (month + 1) * interval '1 month');
    END LOOP;
END $$;
CREATE INDEX orders_customer_id_idx ON orders (customer_id);

CREATE TABLE order_lines (
    order_id     bigint NOT NULL,
    line_number  smallint NOT NULL,
    sku          integer NOT NULL,
    quantity     integer NOT NULL,
    PRIMARY KEY (order_id, line_number)
);

CREATE TABLE parcels (
    parcel_id    bigint PRIMARY KEY,
    depot_id     integer NOT NULL,
    scan_count   integer NOT NULL DEFAULT 0,
    label        text NOT NULL,
    updated_at   timestamptz NOT NULL DEFAULT now()
);

CREATE TABLE delivery_holds (
    parcel_id    bigint PRIMARY KEY,
    reason       text NOT NULL,
    hold_count   integer NOT NULL DEFAULT 1
);

INSERT INTO inventory (sku, description, unit_price)
SELECT i, md5(i::text) || md5((-i)::text), (i % 9000 + 100) / 100.0
FROM generate_series(1, 100000) AS i;

INSERT INTO parcels (parcel_id, depot_id, label)
SELECT i, i % 400, md5('a' || i) || md5('b' || i) || md5('c' || i) || md5('d' || i) || md5('e' || i) || md5('f' || i)
FROM generate_series(1, :scale * 100000) AS i;

CREATE TABLE outbox (
    event_id     bigserial PRIMARY KEY,
    topic        text NOT NULL,
    payload      jsonb NOT NULL
);

CREATE FUNCTION set_updated_at() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
    NEW.updated_at := now();
    RETURN NEW;
END $$;
CREATE TRIGGER set_updated_at BEFORE UPDATE ON parcels FOR EACH ROW EXECUTE FUNCTION set_updated_at();
CREATE TRIGGER set_updated_at BEFORE INSERT OR UPDATE ON orders FOR EACH ROW EXECUTE FUNCTION set_updated_at();

CREATE FUNCTION add_event() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
    INSERT INTO outbox (topic, payload) VALUES ('order.' || lower(TG_OP), to_jsonb(NEW));
    RETURN NULL;
END $$;
CREATE TRIGGER add_event AFTER INSERT OR UPDATE ON orders FOR EACH ROW EXECUTE FUNCTION add_event();
