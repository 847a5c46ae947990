CREATE TABLE trips (id int PRIMARY KEY, outward interval, inward interval)
CREATE UNIQUE INDEX trip_durations ON trips ((outward::interval second + inward::interval second))
INSERT INTO trips VALUES (1, '1.5 s', '1.5 s'), (2, '1.25 s', '2 s')
