-- Wide rows with a trigger, an expression index, date ranges and numeric sums.
CREATE TABLE hotels (
    hotel_id       integer PRIMARY KEY,
    city_id        integer NOT NULL,
    name           varchar(80) NOT NULL,
    star_count     smallint NOT NULL CHECK (star_count BETWEEN 1 AND 5),
    booking_count  integer NOT NULL DEFAULT 0
);
CREATE INDEX hotels_city_id_idx ON hotels (city_id);

CREATE TABLE nights (
    hotel_id       integer NOT NULL REFERENCES hotels,
    night          date NOT NULL,
    price          numeric(8, 2) NOT NULL,
    booked_count   integer NOT NULL DEFAULT 0 CHECK (booked_count >= 0),
    PRIMARY KEY (hotel_id, night)
);

CREATE TABLE guests (
    guest_id       bigint PRIMARY KEY,
    email          varchar(254) NOT NULL,
    password_hash  text NOT NULL,
    first_name     varchar(80) NOT NULL,
    last_name      varchar(80) NOT NULL,
    birth_date     date,
    phone          varchar(32),
    street         text,
    postal_code    varchar(12),
    country        char(2) NOT NULL DEFAULT 'PT',
    locale         varchar(8) NOT NULL DEFAULT 'pt-PT',
    is_verified    boolean NOT NULL DEFAULT true,
    api_key        uuid NOT NULL DEFAULT gen_random_uuid(),
    preferences    jsonb NOT NULL DEFAULT '{"floor": "high", "newsletter": false}',
    notes          text,
    rating         double precision NOT NULL DEFAULT 4.5,
    stay_count     integer NOT NULL DEFAULT 0,
    total_spent    numeric(14, 2) NOT NULL DEFAULT 0,
    created_at     timestamptz NOT NULL DEFAULT now(),
    updated_at     timestamptz NOT NULL DEFAULT now()
);
CREATE UNIQUE INDEX guests_email_idx ON guests (lower(email));

CREATE FUNCTION set_updated_at() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    NEW.updated_at := now();
    RETURN NEW;
END $$;
CREATE TRIGGER guests_updated_at BEFORE UPDATE ON guests
FOR EACH ROW EXECUTE FUNCTION set_updated_at();

CREATE TABLE bookings (
    booking_id     bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
    guest_id       bigint NOT NULL REFERENCES guests,
    hotel_id       integer NOT NULL REFERENCES hotels,
    arrival        date NOT NULL,
    night_count    integer NOT NULL CHECK (night_count > 0),
    total          numeric(10, 2) NOT NULL,
    status         text NOT NULL DEFAULT 'confirmed' CHECK (status IN ('confirmed', 'canceled'))
);
CREATE INDEX bookings_guest_id_idx ON bookings (guest_id, booking_id);
CREATE INDEX bookings_arrival_idx ON bookings (hotel_id, arrival) WHERE status = 'confirmed';

INSERT INTO hotels (hotel_id, city_id, name, star_count)
SELECT i, (i - 1) / 10, 'Hotel ' || md5(i::text), 1 + i % 5
FROM generate_series(1, 200 * :scale) AS i;
INSERT INTO nights (hotel_id, night, price)
SELECT hotel_id, date '2027-01-01' + day, 50.25 + hotel_id % 100
FROM hotels, generate_series(0, 99) AS day;
INSERT INTO guests (guest_id, email, password_hash, first_name, last_name, birth_date, phone,
                    street, postal_code, notes)
SELECT i, 'Guest' || i || '@example.com', md5('a' || i) || md5('b' || i), 'First' || i % 997,
       'Last' || i % 9973, date '1950-01-01' + i % 18000, '+351 ' || 900000000 + i,
       i % 300 || ' Avenida da Liberdade', '1250-' || i % 1000, repeat(md5('c' || i), i % 8)
FROM generate_series(1, 10000 * :scale) AS i;
