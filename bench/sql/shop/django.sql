-- Statements that Django 3.2 generated for schema.sql, in the format of bench/orm_statements.py.

-- select_related, busy
-- ["merchant-1"]
SELECT "orders"."id", "orders"."number", "orders"."merchant_id", "orders"."customer_id",
    "orders"."state", "orders"."total", "orders"."metadata", "orders"."placed_at",
    "orders"."deleted_at", "orders"."lock_version", "merchants"."id", "merchants"."slug",
    "merchants"."name", "customers"."id", "customers"."email", "customers"."name",
    "customers"."country", "customers"."deleted_at" FROM "orders" INNER JOIN "merchants" ON
    ("orders"."merchant_id" = "merchants"."id") LEFT OUTER JOIN "customers" ON
    ("orders"."customer_id" = "customers"."id") WHERE ("orders"."deleted_at" IS NULL AND
    "merchants"."slug" = $1) ORDER BY "orders"."placed_at" DESC, "orders"."id" DESC LIMIT 25 OFFSET
    50;

-- select_related, quiet
-- ["merchant-190"]
SELECT "orders"."id", "orders"."number", "orders"."merchant_id", "orders"."customer_id",
    "orders"."state", "orders"."total", "orders"."metadata", "orders"."placed_at",
    "orders"."deleted_at", "orders"."lock_version", "merchants"."id", "merchants"."slug",
    "merchants"."name", "customers"."id", "customers"."email", "customers"."name",
    "customers"."country", "customers"."deleted_at" FROM "orders" INNER JOIN "merchants" ON
    ("orders"."merchant_id" = "merchants"."id") LEFT OUTER JOIN "customers" ON
    ("orders"."customer_id" = "customers"."id") WHERE ("orders"."deleted_at" IS NULL AND
    "merchants"."slug" = $1) ORDER BY "orders"."placed_at" DESC, "orders"."id" DESC LIMIT 25 OFFSET
    50;

-- distinct count
-- ["SKU-0000400"]
SELECT COUNT(*) FROM (SELECT DISTINCT "orders"."id" AS Col1, "orders"."number" AS Col2,
    "orders"."merchant_id" AS Col3, "orders"."customer_id" AS Col4, "orders"."state" AS Col5,
    "orders"."total" AS Col6, "orders"."metadata" AS Col7, "orders"."placed_at" AS Col8,
    "orders"."deleted_at" AS Col9, "orders"."lock_version" AS Col10 FROM "orders" INNER JOIN
    "line_items" ON ("orders"."id" = "line_items"."order_id") INNER JOIN "products" ON
    ("line_items"."product_id" = "products"."id") WHERE "products"."sku" = $1) subquery;

-- distinct page
-- ["SKU-0000400"]
SELECT DISTINCT "orders"."id", "orders"."number", "orders"."merchant_id", "orders"."customer_id",
    "orders"."state", "orders"."total", "orders"."metadata", "orders"."placed_at",
    "orders"."deleted_at", "orders"."lock_version" FROM "orders" INNER JOIN "line_items" ON
    ("orders"."id" = "line_items"."order_id") INNER JOIN "products" ON ("line_items"."product_id" =
    "products"."id") WHERE "products"."sku" = $1 ORDER BY "orders"."id" DESC LIMIT 25;

-- prefetch items
-- [5000, 5001, 5002, 5003, 5004, 5005, 5006, 5007, 5008, 5009, 5010, 5011, 5012, 5013, 5014, 5015,
-- 5016, 5017, 5018, 5019, 5020, 5021, 5022, 5023, 5024]
SELECT "line_items"."id", "line_items"."order_id", "line_items"."product_id",
    "line_items"."quantity", "line_items"."price" FROM "line_items" WHERE "line_items"."order_id" IN
    ($1, $2, $3, $4, $5, $6, $7, $8, $9, $10, $11, $12, $13, $14, $15, $16, $17, $18, $19, $20, $21,
    $22, $23, $24, $25);

-- prefetch products
-- [1, 3, 645, 2444, 12, 14, 1805, 270, 396, 18, 2066, 3478, 281, 411, 3106, 930, 1319, 4009, 2227,
-- 1844, 1206, 56, 313, 955, 2108, 699, 325, 1351, 720, 3538, 1236, 84, 89, 3162, 2397, 2272, 3943,
-- 104, 231, 241, 626, 3318, 120, 127]
SELECT "products"."id", "products"."sku", "products"."title", "products"."category",
    "products"."price", "products"."properties" FROM "products" WHERE "products"."id" IN ($1, $2,
    $3, $4, $5, $6, $7, $8, $9, $10, $11, $12, $13, $14, $15, $16, $17, $18, $19, $20, $21, $22,
    $23, $24, $25, $26, $27, $28, $29, $30, $31, $32, $33, $34, $35, $36, $37, $38, $39, $40, $41,
    $42, $43, $44);

-- Exists
-- ["failed", 1]
SELECT "orders"."id", "orders"."number", "orders"."merchant_id", "orders"."customer_id",
    "orders"."state", "orders"."total", "orders"."metadata", "orders"."placed_at",
    "orders"."deleted_at", "orders"."lock_version" FROM "orders" WHERE (EXISTS(SELECT (1) AS "a"
    FROM "payments" U0 WHERE (U0."order_id" = "orders"."id" AND U0."state" = $1) LIMIT 1) AND
    "orders"."merchant_id" = $2) ORDER BY "orders"."placed_at" DESC LIMIT 20;

-- exclude related
-- ["paid", "captured"]
SELECT "orders"."id", "orders"."number" FROM "orders" WHERE ("orders"."state" = $1 AND NOT
    (EXISTS(SELECT (1) AS "a" FROM "payments" U1 WHERE (U1."state" = $2 AND U1."order_id" =
    "orders"."id") LIMIT 1)));

-- latest Subquery
-- [500]
SELECT "customers"."id", "customers"."email", "customers"."name", "customers"."country",
    "customers"."deleted_at", (SELECT U0."number" FROM "orders" U0 WHERE U0."customer_id" =
    "customers"."id" ORDER BY U0."placed_at" DESC LIMIT 1) AS "last" FROM "customers" WHERE
    "customers"."id" > $1 ORDER BY "customers"."id" ASC LIMIT 25;

-- annotated page
-- []
SELECT "customers"."id", "customers"."email", "customers"."name", "customers"."country",
    "customers"."deleted_at", COUNT("orders"."id") AS "order_count", SUM("orders"."total") AS
    "spent" FROM "customers" LEFT OUTER JOIN "orders" ON ("customers"."id" = "orders"."customer_id")
    GROUP BY "customers"."id" ORDER BY "customers"."id" DESC LIMIT 25;

-- daily revenue
-- ["cancelled", "2026-06-24 00:00:00+00:00"]
SELECT DATE_TRUNC('day', "orders"."placed_at" AT TIME ZONE 'UTC') AS "day", SUM("orders"."total") AS
    "revenue", COUNT(DISTINCT "orders"."customer_id") AS "buyers", COUNT("orders"."id") FILTER
    (WHERE "orders"."state" = $1) AS "cancelled" FROM "orders" WHERE "orders"."placed_at" >=
    $2::timestamptz GROUP BY DATE_TRUNC('day', "orders"."placed_at" AT TIME ZONE 'UTC') ORDER BY
    "day" ASC;

-- admin search
-- ["%0004711%", "%user471@%"]
SELECT COUNT(*) AS "__count" FROM "orders" LEFT OUTER JOIN "customers" ON ("orders"."customer_id" =
    "customers"."id") WHERE (UPPER("orders"."number"::text) LIKE UPPER($1) OR
    UPPER("customers"."email"::text) LIKE UPPER($2));

-- JSON key
-- [7, "coupon", "\"SALE3\""]
SELECT "orders"."id", "orders"."total" FROM "orders" WHERE ("orders"."merchant_id" = $1 AND
    ("orders"."metadata" -> $2) = $3);

-- DISTINCT ON
-- [300, 301, 302, 303, 304, 305, 306, 307, 308, 309, 310, 311, 312, 313, 314, 315, 316, 317, 318,
-- 319]
SELECT DISTINCT ON ("orders"."customer_id") "orders"."id", "orders"."number",
    "orders"."merchant_id", "orders"."customer_id", "orders"."state", "orders"."total",
    "orders"."metadata", "orders"."placed_at", "orders"."deleted_at", "orders"."lock_version" FROM
    "orders" WHERE "orders"."customer_id" IN ($1, $2, $3, $4, $5, $6, $7, $8, $9, $10, $11, $12,
    $13, $14, $15, $16, $17, $18, $19, $20) ORDER BY "orders"."customer_id" ASC,
    "orders"."placed_at" DESC;

-- bulk_update
-- [13, 1, 26, 2, 39, 3, 52, 4, 65, 5, 78, 6, 91, 7, 104, 8, 117, 9, 130, 10, 143, 11, 156, 12, 169,
-- 13, 182, 14, 195, 15, 208, 16, 221, 17, 234, 18, 247, 19, 260, 20, 13, 26, 39, 52, 65, 78, 91,
-- 104, 117, 130, 143, 156, 169, 182, 195, 208, 221, 234, 247, 260]
UPDATE "stock_levels" SET "quantity" = CAST(CASE WHEN ("stock_levels"."id" = $1) THEN $2 WHEN
    ("stock_levels"."id" = $3) THEN $4 WHEN ("stock_levels"."id" = $5) THEN $6 WHEN
    ("stock_levels"."id" = $7) THEN $8 WHEN ("stock_levels"."id" = $9) THEN $10 WHEN
    ("stock_levels"."id" = $11) THEN $12 WHEN ("stock_levels"."id" = $13) THEN $14 WHEN
    ("stock_levels"."id" = $15) THEN $16 WHEN ("stock_levels"."id" = $17) THEN $18 WHEN
    ("stock_levels"."id" = $19) THEN $20 WHEN ("stock_levels"."id" = $21) THEN $22 WHEN
    ("stock_levels"."id" = $23) THEN $24 WHEN ("stock_levels"."id" = $25) THEN $26 WHEN
    ("stock_levels"."id" = $27) THEN $28 WHEN ("stock_levels"."id" = $29) THEN $30 WHEN
    ("stock_levels"."id" = $31) THEN $32 WHEN ("stock_levels"."id" = $33) THEN $34 WHEN
    ("stock_levels"."id" = $35) THEN $36 WHEN ("stock_levels"."id" = $37) THEN $38 WHEN
    ("stock_levels"."id" = $39) THEN $40 ELSE NULL END AS integer) WHERE "stock_levels"."id" IN
    ($41, $42, $43, $44, $45, $46, $47, $48, $49, $50, $51, $52, $53, $54, $55, $56, $57, $58, $59,
    $60);

-- update across a join
-- [1, "SKU-0000077", "depot-1"]
UPDATE "stock_levels" SET "quantity" = ("stock_levels"."quantity" + $1) WHERE "stock_levels"."id" IN
    (SELECT U0."id" FROM "stock_levels" U0 INNER JOIN "products" U1 ON (U0."product_id" = U1."id")
    WHERE (U1."sku" = $2 AND U0."warehouse" = $3));

-- outbox poll
-- []
SELECT "outbox_events"."id", "outbox_events"."topic", "outbox_events"."payload",
    "outbox_events"."priority", "outbox_events"."attempts", "outbox_events"."run_at",
    "outbox_events"."published_at" FROM "outbox_events" WHERE "outbox_events"."published_at" IS NULL
    ORDER BY "outbox_events"."id" ASC LIMIT 50 FOR UPDATE SKIP LOCKED;
