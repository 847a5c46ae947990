SELECT 'booking count' WHERE (SELECT count(*) FROM bookings) <> :book;
SELECT 'sum of booking_count' WHERE (SELECT sum(booking_count) FROM hotels) <> :book;
SELECT 'sum of stay_count' WHERE (SELECT sum(stay_count) FROM guests) <> :book;
SELECT 'sum of booked_count'
WHERE (SELECT sum(booked_count) FROM nights) <> (SELECT sum(night_count) FROM bookings);
SELECT 'sum of total_spent'
WHERE (SELECT sum(total_spent) FROM guests) <> (SELECT sum(total) FROM bookings);
SELECT 'updated_at of ' || guest_id FROM guests
WHERE (stay_count > 0) <> (updated_at > created_at) LIMIT 5;
