SET transaction_timeout = 0; SET synchronize_seqscans = off -- =>
SELECT tableoid, relallvisible, relallfrozen FROM pg_class WHERE relname = 'items' -- => 1259|0|0
SELECT attname, conname, convalidated, connoinherit, conislocal, conperiod, c.tableoid, pg_get_constraintdef(c.oid) FROM pg_attribute LEFT JOIN pg_constraint c ON conrelid = attrelid AND contype = 'n' AND conkey = ARRAY[attnum] LEFT JOIN pg_description ON classoid = c.tableoid AND objoid = c.oid WHERE attrelid = 'items'::regclass AND attnum < 3 -- => day|||||||;id|items_id_not_null|t|f|t|f|2606|NOT NULL id
BEGIN; CREATE SEQUENCE numbers START 4; SELECT last_value, is_called FROM pg_sequence, pg_get_sequence_data(seqrelid) -- => 4|f
ROLLBACK
SELECT datlocale, daticurules, datcollversion FROM pg_database -- => ||
SELECT pubgencols FROM pg_publication -- => n
SELECT subpasswordrequired, subrunasowner, suborigin, subfailover FROM pg_subscription -- =>
SELECT typname[0], typname[4], typname[5], typname[64], typname[-1] FROM pg_type WHERE oid = 1009
SELECT acldefault(kind::"char", 10) FROM unnest('{c,d,f,F,l,L,n,s,S,t,T}'::text[]) kind
SELECT * FROM pg_options_to_table('{a=b=c,d}')
