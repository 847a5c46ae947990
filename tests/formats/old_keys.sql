CREATE TABLE scans (id int PRIMARY KEY, duration interval)
CREATE UNIQUE INDEX scan_durations ON scans ((duration::interval second))
CREATE INDEX slow_scans ON scans (id) WHERE duration > interval '4.9' second
INSERT INTO scans VALUES (1, '4.75 s'), (2, '7.5 s'), (3, '9 s')
CREATE TABLE customers (id int PRIMARY KEY, profile json, note text)
CREATE UNIQUE INDEX customer_emails ON customers ((profile ->> 'email'))
CREATE INDEX customer_cities ON customers ((profile ->> 'city')) WHERE id < 3
INSERT INTO customers SELECT n, ('{"email": "' || n || '", "city": "Lund", "x": "\ud83d"}')::json FROM generate_series(1, 3) n
