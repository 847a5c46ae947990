-- Statements that Active Record 6.1 generated for schema.sql, in the format of bench/orm_statements.py.

-- find by email
-- [1]
SELECT "customers".* FROM "customers" WHERE "customers"."deleted_at" IS NULL AND
    LOWER("customers"."email") = 'user471@example.com' ORDER BY "customers"."id" ASC LIMIT $1;

-- last order, busy
-- [1, 1]
SELECT "orders".* FROM "orders" WHERE "orders"."deleted_at" IS NULL AND "orders"."customer_id" = $1
    ORDER BY "orders"."id" DESC LIMIT $2;

-- last order, quiet
-- [2100, 1]
SELECT "orders".* FROM "orders" WHERE "orders"."deleted_at" IS NULL AND "orders"."customer_id" = $1
    ORDER BY "orders"."id" DESC LIMIT $2;

-- exists?, common
-- ["complete", 1]
SELECT 1 AS one FROM "orders" WHERE "orders"."deleted_at" IS NULL AND "orders"."state" = $1 LIMIT
    $2;

-- exists?, absent
-- ["on_hold", 1]
SELECT 1 AS one FROM "orders" WHERE "orders"."deleted_at" IS NULL AND "orders"."state" = $1 LIMIT
    $2;

-- eager_load IDs
-- ["failed", 20]
SELECT DISTINCT "orders"."placed_at" AS alias_0, "orders"."id" FROM "orders" LEFT OUTER JOIN
    "payments" ON "payments"."order_id" = "orders"."id" LEFT OUTER JOIN "line_items" ON
    "line_items"."order_id" = "orders"."id" WHERE "orders"."deleted_at" IS NULL AND
    "payments"."state" = $1 ORDER BY "orders"."placed_at" DESC LIMIT $2;

-- eager_load rows
-- ["failed", 99800, 99301, 98802, 98303, 97804, 97305, 96806, 96307, 95808, 95309, 94810, 94311,
-- 93812, 93313, 92814, 92315, 91317, 90818, 90319, 89820]
SELECT "orders"."id" AS t0_r0, "orders"."number" AS t0_r1, "orders"."merchant_id" AS t0_r2,
    "orders"."customer_id" AS t0_r3, "orders"."state" AS t0_r4, "orders"."total" AS t0_r5,
    "orders"."metadata" AS t0_r6, "orders"."placed_at" AS t0_r7, "orders"."deleted_at" AS t0_r8,
    "orders"."lock_version" AS t0_r9, "payments"."id" AS t1_r0, "payments"."order_id" AS t1_r1,
    "payments"."provider" AS t1_r2, "payments"."state" AS t1_r3, "payments"."amount" AS t1_r4,
    "payments"."created_at" AS t1_r5, "line_items"."id" AS t2_r0, "line_items"."order_id" AS t2_r1,
    "line_items"."product_id" AS t2_r2, "line_items"."quantity" AS t2_r3, "line_items"."price" AS
    t2_r4 FROM "orders" LEFT OUTER JOIN "payments" ON "payments"."order_id" = "orders"."id" LEFT
    OUTER JOIN "line_items" ON "line_items"."order_id" = "orders"."id" WHERE "orders"."deleted_at"
    IS NULL AND "payments"."state" = $1 AND "orders"."id" IN ($2, $3, $4, $5, $6, $7, $8, $9, $10,
    $11, $12, $13, $14, $15, $16, $17, $18, $19, $20, $21) ORDER BY "orders"."placed_at" DESC;

-- eager_load count
-- ["IS"]
SELECT COUNT(DISTINCT "orders"."id") FROM "orders" LEFT OUTER JOIN "line_items" ON
    "line_items"."order_id" = "orders"."id" LEFT OUTER JOIN "customers" ON "customers"."deleted_at"
    IS NULL AND "customers"."id" = "orders"."customer_id" WHERE "orders"."deleted_at" IS NULL AND
    "customers"."country" = $1;

-- has_many through
-- [900]
SELECT DISTINCT "products".* FROM "products" INNER JOIN "line_items" ON "products"."id" =
    "line_items"."product_id" INNER JOIN "orders" ON "line_items"."order_id" = "orders"."id" WHERE
    "orders"."deleted_at" IS NULL AND "orders"."customer_id" = $1 ORDER BY "products"."title" ASC;

-- where.missing
-- ["pending"]
SELECT "orders"."id" FROM "orders" LEFT OUTER JOIN "payments" ON "payments"."order_id" =
    "orders"."id" WHERE "orders"."deleted_at" IS NULL AND "orders"."state" = $1 AND "payments"."id"
    IS NULL;

-- find_each batch
-- ["cancelled", 1000]
SELECT "orders".* FROM "orders" WHERE "orders"."deleted_at" IS NULL AND "orders"."state" = $1 AND
    "orders"."id" > 8000 ORDER BY "orders"."id" ASC LIMIT $2;

-- grouped count
-- [1]
SELECT COUNT(*) AS count_all, "orders"."state" AS orders_state FROM "orders" WHERE
    "orders"."deleted_at" IS NULL AND "orders"."merchant_id" = $1 GROUP BY "orders"."state";

-- deep offset
-- [25, 10000]
SELECT "orders".* FROM "orders" WHERE "orders"."deleted_at" IS NULL ORDER BY "orders"."placed_at"
    DESC LIMIT $1 OFFSET $2;

-- or
-- [700, "R000004711", 25]
SELECT "orders".* FROM "orders" WHERE "orders"."deleted_at" IS NULL AND ("orders"."customer_id" = $1
    OR "orders"."number" = $2) ORDER BY "orders"."id" DESC LIMIT $3;

-- sum across a join
-- ["refunded", 5, "2026-06-01 00:00:00", "2026-07-01 00:00:00"]
SELECT SUM("payments"."amount") FROM "payments" INNER JOIN "orders" ON "orders"."deleted_at" IS NULL
    AND "orders"."id" = "payments"."order_id" WHERE "payments"."state" = $1 AND
    "orders"."merchant_id" = $2 AND "orders"."placed_at" >= $3 AND "orders"."placed_at" < $4;

-- maximum
-- [150]
SELECT MAX("orders"."placed_at") FROM "orders" WHERE "orders"."deleted_at" IS NULL AND
    "orders"."merchant_id" = $1;

-- job reservation
-- ["2026-07-01 00:00:00", 1]
SELECT "outbox_events".* FROM "outbox_events" WHERE "outbox_events"."published_at" IS NULL AND
    "outbox_events"."run_at" <= $1 ORDER BY "outbox_events"."priority" DESC,
    "outbox_events"."run_at" ASC LIMIT $2 FOR UPDATE SKIP LOCKED;

-- update_all with a join
-- ["R000004711"]
UPDATE "line_items" SET quantity = quantity + 1 WHERE "line_items"."id" IN (SELECT "line_items"."id"
    FROM "line_items" INNER JOIN "orders" ON "orders"."deleted_at" IS NULL AND "orders"."id" =
    "line_items"."order_id" WHERE "orders"."number" = $1);

-- delete_all batch
-- ["2026-06-30 00:00:00", 10]
DELETE FROM "outbox_events" WHERE "outbox_events"."id" IN (SELECT "outbox_events"."id" FROM
    "outbox_events" WHERE "outbox_events"."published_at" < $1 ORDER BY
    "outbox_events"."published_at" ASC LIMIT $2);
