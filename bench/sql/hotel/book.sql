\set guest random_exponential(1, 10000 * :scale, 4)
\set hotel_id random_exponential(1, 200 * :scale, 4)
\set day random(0, 90)
\set night_count random(1, 7)
\set end_day :day + :night_count
BEGIN;
SELECT * FROM guests WHERE lower(email) = 'guest' || :guest || '@example.com' \gset
-- assert :guest_id = :guest
SELECT sum(price) AS total, (sum(price) * 100)::integer AS cents FROM nights WHERE hotel_id = :hotel_id AND night >= date '2027-01-01' + :day::integer AND night < date '2027-01-01' + :end_day::integer \gset
-- assert :cents = :night_count * (5025 + :hotel_id % 100 * 100)
UPDATE guests SET stay_count = stay_count + 1, total_spent = total_spent + :total WHERE guest_id = :guest_id;
INSERT INTO bookings (guest_id, hotel_id, arrival, night_count, total) VALUES (:guest_id, :hotel_id, date '2027-01-01' + :day::integer, :night_count, :total) RETURNING booking_id, status;
UPDATE hotels SET booking_count = booking_count + 1 WHERE hotel_id = :hotel_id;
UPDATE nights SET booked_count = booked_count + 1 WHERE hotel_id = :hotel_id AND night >= date '2027-01-01' + :day::integer AND night < date '2027-01-01' + :end_day::integer;
COMMIT;
