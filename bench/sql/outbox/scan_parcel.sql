\set parcel_id 1 + permute(random_exponential(0, (:scale * 100000) - 1, 10), (:scale * 100000), 1)
\set depot_id random(0, 399)
UPDATE parcels SET depot_id = :depot_id, scan_count = scan_count + 1 WHERE parcel_id = :parcel_id;
