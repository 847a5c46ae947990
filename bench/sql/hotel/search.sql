\set city_id random_exponential(0, 20 * :scale - 1, 4)
\set day random(0, 90)
\set last_day :day + 2
SELECT h.hotel_id, h.name, count(*) AS night_count, sum(n.price) AS total FROM hotels h JOIN nights n USING (hotel_id) WHERE h.city_id = :city_id AND h.star_count >= 2 AND n.night BETWEEN date '2027-01-01' + :day::integer AND date '2027-01-01' + :last_day::integer GROUP BY h.hotel_id, h.name ORDER BY total, h.hotel_id LIMIT 5 \aset
-- assert :night_count = 3 and (:hotel_id - 1) / 10 = :city_id
