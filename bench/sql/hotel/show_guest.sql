\set guest random_exponential(1, 10000 * :scale, 4)
SELECT * FROM guests WHERE guest_id = :guest \gset
-- assert :guest_id = :guest
SELECT b.booking_id, b.arrival, b.night_count, b.total, h.name FROM bookings b LEFT JOIN hotels h USING (hotel_id) WHERE b.guest_id = :guest ORDER BY b.booking_id DESC LIMIT 10;
