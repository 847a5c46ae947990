CREATE SCHEMA shipping;
CREATE TYPE order_status AS ENUM ('new', 'paid', 'shipped');
ALTER TYPE order_status ADD VALUE 'on hold' BEFORE 'paid';

CREATE TABLE customers (
  id serial PRIMARY KEY,
  email varchar(200) NOT NULL,
  country char(2) NOT NULL DEFAULT 'DE' CHECK (country ~ '^[A-Z]{2}$'),
  tier varchar(10) DEFAULT 'basic' CHECK (tier IN ('basic', 'gold')),
  token uuid NOT NULL UNIQUE DEFAULT gen_random_uuid(),
  profile jsonb NOT NULL DEFAULT '{}',
  deleted_at timestamptz
);
CREATE UNIQUE INDEX customers_email ON customers (lower(email)) WHERE deleted_at IS NULL;
CREATE INDEX customers_city ON customers ((profile ->> 'city'));
COMMENT ON TABLE customers IS 'People who order';
COMMENT ON COLUMN customers.tier IS 'Sets the discount';

CREATE SEQUENCE order_numbers START 1000 INCREMENT 10;
CREATE TABLE orders (
  id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
  number bigint NOT NULL UNIQUE DEFAULT nextval('order_numbers'),
  customer_id integer NOT NULL REFERENCES customers ON DELETE RESTRICT,
  status order_status NOT NULL DEFAULT 'new',
  history order_status[] NOT NULL DEFAULT '{}',
  total numeric(12, 2) NOT NULL DEFAULT 0 CHECK (total >= 0),
  is_gift boolean NOT NULL DEFAULT false,
  note text,
  placed_at timestamptz NOT NULL DEFAULT current_timestamp
);
CREATE INDEX orders_recent ON orders (customer_id, placed_at DESC) INCLUDE (total);
CREATE INDEX orders_open ON orders (placed_at) WHERE status IN ('new', 'on hold');

CREATE TABLE order_lines (
  order_id bigint REFERENCES orders ON DELETE CASCADE,
  line smallint,
  quantity integer NOT NULL CHECK (quantity BETWEEN 1 AND 100),
  weight real,
  discount double precision DEFAULT -1,
  options json,
  tags text[],
  PRIMARY KEY (order_id, line)
);

CREATE TABLE shipping.parcels (
  order_id bigint,
  line smallint,
  label bytea,
  due_on date DEFAULT current_date + 3,
  cutoff time,
  scanned_at timestamp(3) DEFAULT (now() AT TIME ZONE 'UTC'),
  transit interval,
  FOREIGN KEY (order_id, line) REFERENCES order_lines MATCH FULL ON DELETE SET NULL
);
ALTER TABLE shipping.parcels REPLICA IDENTITY FULL;

CREATE VIEW revenue AS
  SELECT c.id, c.email, sum(o.total) AS total
  FROM customers c JOIN orders o ON o.customer_id = c.id
  WHERE o.status >= 'paid' GROUP BY c.id;
CREATE PUBLICATION order_changes FOR TABLE orders, order_lines;
GRANT SELECT ON revenue TO PUBLIC;

INSERT INTO customers (email, profile)
  SELECT 'C' || n || '@example.com', jsonb_build_object('city', 'Köln ' || n % 7)
  FROM generate_series(1, 50) n;
INSERT INTO orders (customer_id, status, history, total, note)
  SELECT 1 + n % 50, (enum_range(NULL::order_status))[1 + n % 4], '{new,"on hold"}', n / 7.0,
    (ARRAY[E'tab\tline\n\\.\n', '', '\N', 'it''s'])[n % 5]
  FROM generate_series(1, 500) n;
INSERT INTO order_lines
  SELECT id, line, line, random(), random(), '{"a":  [1]}', '{"x,y",NULL}'
  FROM orders, generate_series(1, 3) line;
INSERT INTO shipping.parcels (order_id, line, label, cutoff, transit)
  SELECT order_id, line, '\x00ff', '17:30', line * interval '1 month -1 day 2 hours'
  FROM order_lines;
