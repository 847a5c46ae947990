-- Statements that Sequelize 6 generated for schema.sql, in the format of bench/orm_statements.py.

-- include count
-- []
SELECT count(DISTINCT("order"."id")) AS "count" FROM "orders" AS "order" INNER JOIN "line_items" AS
    "line_items" ON "order"."id" = "line_items"."order_id" AND "line_items"."product_id" = 300;

-- required include, busy
-- []
SELECT "order".*, "line_items"."id" AS "line_items.id", "line_items"."quantity" AS
    "line_items.quantity", "line_items"."price" AS "line_items.price", "line_items"."order_id" AS
    "line_items.orderId", "line_items"."product_id" AS "line_items.productId" FROM (SELECT
    "order"."id", "order"."number", "order"."merchant_id" AS "merchantId", "order"."state",
    "order"."total", "order"."metadata", "order"."placed_at" AS "placedAt", "order"."customer_id" AS
    "customerId" FROM "orders" AS "order" WHERE ( SELECT "order_id" FROM "line_items" AS
    "line_items" WHERE ("line_items"."product_id" = 1 AND "line_items"."order_id" = "order"."id")
    LIMIT 1 ) IS NOT NULL ORDER BY "order"."id" DESC LIMIT 20) AS "order" INNER JOIN "line_items" AS
    "line_items" ON "order"."id" = "line_items"."order_id" AND "line_items"."product_id" = 1 ORDER
    BY "order"."id" DESC;

-- required include, quiet
-- []
SELECT "order".*, "line_items"."id" AS "line_items.id", "line_items"."quantity" AS
    "line_items.quantity", "line_items"."price" AS "line_items.price", "line_items"."order_id" AS
    "line_items.orderId", "line_items"."product_id" AS "line_items.productId" FROM (SELECT
    "order"."id", "order"."number", "order"."merchant_id" AS "merchantId", "order"."state",
    "order"."total", "order"."metadata", "order"."placed_at" AS "placedAt", "order"."customer_id" AS
    "customerId" FROM "orders" AS "order" WHERE ( SELECT "order_id" FROM "line_items" AS
    "line_items" WHERE ("line_items"."product_id" = 300 AND "line_items"."order_id" = "order"."id")
    LIMIT 1 ) IS NOT NULL ORDER BY "order"."id" DESC LIMIT 20) AS "order" INNER JOIN "line_items" AS
    "line_items" ON "order"."id" = "line_items"."order_id" AND "line_items"."product_id" = 300 ORDER
    BY "order"."id" DESC;

-- nested include
-- []
SELECT "order".*, "customer"."id" AS "customer.id", "customer"."email" AS "customer.email",
    "customer"."name" AS "customer.name", "customer"."country" AS "customer.country",
    "payments"."id" AS "payments.id", "payments"."state" AS "payments.state", "payments"."amount" AS
    "payments.amount", "payments"."order_id" AS "payments.orderId", "line_items"."id" AS
    "line_items.id", "line_items"."quantity" AS "line_items.quantity", "line_items"."price" AS
    "line_items.price", "line_items"."order_id" AS "line_items.orderId", "line_items"."product_id"
    AS "line_items.productId", "line_items->product"."id" AS "line_items.product.id",
    "line_items->product"."sku" AS "line_items.product.sku", "line_items->product"."title" AS
    "line_items.product.title", "line_items->product"."category" AS "line_items.product.category",
    "line_items->product"."price" AS "line_items.product.price", "line_items->product"."properties"
    AS "line_items.product.properties" FROM (SELECT "order"."id", "order"."number",
    "order"."merchant_id" AS "merchantId", "order"."state", "order"."total", "order"."metadata",
    "order"."placed_at" AS "placedAt", "order"."customer_id" AS "customerId" FROM "orders" AS
    "order" WHERE "order"."number" = 'R000004711' LIMIT 1) AS "order" LEFT OUTER JOIN "customers" AS
    "customer" ON "order"."customerId" = "customer"."id" LEFT OUTER JOIN "payments" AS "payments" ON
    "order"."id" = "payments"."order_id" LEFT OUTER JOIN "line_items" AS "line_items" ON
    "order"."id" = "line_items"."order_id" LEFT OUTER JOIN "products" AS "line_items->product" ON
    "line_items"."product_id" = "line_items->product"."id";

-- JSON path
-- []
SELECT "id", "number", "merchant_id" AS "merchantId", "state", "total", "metadata", "placed_at" AS
    "placedAt", "customer_id" AS "customerId" FROM "orders" AS "order" WHERE
    ("order"."metadata"#>>'{channel}') = 'app' AND "order"."state" = 'paid' ORDER BY "placedAt" ASC
    LIMIT 50;

-- JSON expression index
-- []
SELECT "id", "number", "merchant_id" AS "merchantId", "state", "total", "metadata", "placed_at" AS
    "placedAt", "customer_id" AS "customerId" FROM "orders" AS "order" WHERE metadata ->>
    'reference' = 'ref-4711' LIMIT 1;

-- JSON containment
-- []
SELECT "id", "sku", "title", "category", "price", "properties" FROM "products" AS "product" WHERE
    "product"."properties" @> '{"tags":["tag-7"]}' ORDER BY "product"."price" ASC, "product"."id"
    ASC LIMIT 24;

-- iLike search
-- []
SELECT "id", "sku", "title", "category", "price", "properties" FROM "products" AS "product" WHERE
    "product"."title" ILIKE '%abc%' ORDER BY "product"."title" ASC LIMIT 24;

-- startsWith
-- []
SELECT "id", "number", "merchant_id" AS "merchantId", "state", "total", "metadata", "placed_at" AS
    "placedAt", "customer_id" AS "customerId" FROM "orders" AS "order" WHERE "order"."number" LIKE
    'R0000047%' ORDER BY "order"."number" ASC LIMIT 10;

-- cursor page
-- []
SELECT "order"."id", "order"."number", "order"."merchant_id" AS "merchantId", "order"."state",
    "order"."total", "order"."metadata", "order"."placed_at" AS "placedAt", "order"."customer_id" AS
    "customerId", "customer"."id" AS "customer.id", "customer"."email" AS "customer.email",
    "customer"."name" AS "customer.name", "customer"."country" AS "customer.country" FROM "orders"
    AS "order" LEFT OUTER JOIN "customers" AS "customer" ON "order"."customer_id" = "customer"."id"
    WHERE ("order"."placed_at" < '2026-06-30 00:00:00.000 +00:00' OR ("order"."id" < 9000 AND
    "order"."placed_at" = '2026-06-30 00:00:00.000 +00:00')) AND "order"."state" NOT IN
    ('cancelled', 'disputed') ORDER BY "placedAt" DESC, "order"."id" DESC LIMIT 25;

-- upsert
-- ["SKU-0000012", "Kettle", "category-3", "19.90", "{\"color\":\"red\"}"]
INSERT INTO "products" ("sku","title","category","price","properties") VALUES ($1,$2,$3,$4,$5) ON
    CONFLICT ("sku") DO UPDATE SET
    "sku"=EXCLUDED."sku","title"=EXCLUDED."title","category"=EXCLUDED."category","price"=EXCLUDED."price","properties"=EXCLUDED."properties"
    RETURNING "id","sku","title","category","price","properties";

-- bulkCreate
-- []
INSERT INTO "line_items" ("id","quantity","price","order_id","product_id") VALUES
    (DEFAULT,1,'4.50',9000,11),(DEFAULT,2,'4.50',9000,22),(DEFAULT,3,'4.50',9000,33),(DEFAULT,4,'4.50',9000,44),(DEFAULT,5,'4.50',9000,55);
