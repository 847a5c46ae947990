CREATE TABLE warehouses (
    warehouse_id   integer PRIMARY KEY,
    name           varchar(32) NOT NULL,
    tax_rate       numeric(4, 4) NOT NULL,
    revenue        numeric(14, 2) NOT NULL DEFAULT 0
);

-- A delivery locks its warehouse's row here, so that two do not select the same order.
CREATE TABLE carriers (
    warehouse_id   integer PRIMARY KEY REFERENCES warehouses,
    delivery_count integer NOT NULL DEFAULT 0
);

CREATE TABLE districts (
    warehouse_id   integer REFERENCES warehouses,
    district_id    smallint,
    name           varchar(32) NOT NULL,
    revenue        numeric(14, 2) NOT NULL DEFAULT 0,
    next_order_id  integer NOT NULL DEFAULT 1,
    PRIMARY KEY (warehouse_id, district_id)
);

CREATE TABLE customers (
    warehouse_id   integer,
    district_id    smallint,
    customer_id    integer,
    last_name      varchar(16) NOT NULL,
    first_name     varchar(32) NOT NULL,
    discount       numeric(4, 4) NOT NULL,
    balance        numeric(14, 2) NOT NULL DEFAULT 0,
    payment_count  integer NOT NULL DEFAULT 0,
    notes          text NOT NULL,
    PRIMARY KEY (warehouse_id, district_id, customer_id),
    FOREIGN KEY (warehouse_id, district_id) REFERENCES districts
);
CREATE INDEX customers_name_idx ON customers (warehouse_id, district_id, last_name, first_name);

CREATE TABLE payments (
    warehouse_id   integer NOT NULL,
    district_id    smallint NOT NULL,
    customer_id    integer NOT NULL,
    amount         numeric(8, 2) NOT NULL,
    paid_at        timestamp NOT NULL,
    FOREIGN KEY (warehouse_id, district_id, customer_id) REFERENCES customers
);

CREATE TABLE items (
    item_id        integer PRIMARY KEY,
    name           varchar(32) NOT NULL,
    price          numeric(5, 2) NOT NULL
);

CREATE TABLE stock (
    warehouse_id   integer REFERENCES warehouses,
    item_id        integer REFERENCES items,
    quantity       integer NOT NULL,
    sold_quantity  integer NOT NULL DEFAULT 0,
    location       text NOT NULL,
    PRIMARY KEY (warehouse_id, item_id)
);

CREATE TABLE orders (
    warehouse_id   integer,
    district_id    smallint,
    order_id       integer,
    customer_id    integer NOT NULL,
    line_count     smallint NOT NULL,
    is_delivered   boolean NOT NULL DEFAULT false,
    ordered_at     timestamp NOT NULL,
    PRIMARY KEY (warehouse_id, district_id, order_id),
    FOREIGN KEY (warehouse_id, district_id, customer_id) REFERENCES customers
);
CREATE INDEX orders_customer_idx ON orders (warehouse_id, district_id, customer_id, order_id);

CREATE TABLE open_orders (
    warehouse_id   integer,
    district_id    smallint,
    order_id       integer,
    PRIMARY KEY (warehouse_id, district_id, order_id),
    FOREIGN KEY (warehouse_id, district_id, order_id) REFERENCES orders
);

CREATE TABLE order_lines (
    warehouse_id   integer,
    district_id    smallint,
    order_id       integer,
    line_number    smallint,
    item_id        integer NOT NULL,
    quantity       smallint NOT NULL,
    amount         numeric(8, 2) NOT NULL,
    delivered_at   timestamp,
    remark         char(24) NOT NULL,
    PRIMARY KEY (warehouse_id, district_id, order_id, line_number),
    FOREIGN KEY (warehouse_id, district_id, order_id) REFERENCES orders,
    FOREIGN KEY (warehouse_id, item_id) REFERENCES stock
);

INSERT INTO warehouses SELECT i, md5(i::text), i % 20 / 100.0 FROM generate_series(1, 4 * :scale) AS i;
INSERT INTO carriers SELECT warehouse_id FROM warehouses;
INSERT INTO districts
SELECT warehouse_id, i, md5(i::text) FROM warehouses, generate_series(1, 10) AS i;
INSERT INTO customers (warehouse_id, district_id, customer_id, last_name, first_name, discount, notes)
SELECT warehouse_id, district_id, i, 'NAME' || i % 100, md5(i::text), i % 50 / 100.0,
       repeat(md5(name || i), 6)
FROM districts, generate_series(1, 300) AS i;
INSERT INTO items SELECT i, md5(i::text), (100 + i % 9900) / 100.0 FROM generate_series(1, 15000) AS i;
INSERT INTO stock (warehouse_id, item_id, quantity, location)
SELECT warehouse_id, item_id, 10 + item_id % 90, repeat(md5(items.name || warehouse_id), 4)
FROM warehouses, items;
