\set parcel_id random(1, :parcel_count)
\set depot_id random(0, 399)
UPDATE parcels SET depot_id = :depot_id, scan_count = scan_count + 1, updated_at = now() WHERE parcel_id = :parcel_id;
