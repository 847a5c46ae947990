// Migrates, introspects and runs queries with drizzle and drizzle-kit. Prints what it sees.
// drizzle-kit also loads this file as the schema. Run it in an empty directory.
const { execFileSync } = require("node:child_process");
const { readFileSync, symlinkSync } = require("node:fs");
const path = require("node:path");
const { eq, ilike, relations, sql, sum } = require("drizzle-orm");
const { drizzle } = require("drizzle-orm/node-postgres");
const { migrate } = require("drizzle-orm/node-postgres/migrator");
const core = require("drizzle-orm/pg-core");

const status = core.pgEnum("status", ["new", "paid"]);
const customers = core.pgTable("customers", {
  id: core.serial().primaryKey(),
  email: core.varchar({ length: 200 }).notNull().unique(),
  profile: core.jsonb().default({}),
});
const orders = core.pgTable(
  "orders",
  {
    id: core.integer().primaryKey().generatedAlwaysAsIdentity(),
    customer: core.integer().references(() => customers.id, { onDelete: "cascade" }),
    status: status().default("new"),
    total: core.numeric({ precision: 10, scale: 2 }).notNull(),
    tax: core.numeric().generatedAlwaysAs(sql`total * 0.2`),
    tags: core.text().array(),
  },
  (table) => [core.index().on(table.total.desc()), core.check("is_positive", sql`total >= 0`)],
);
const schema = {
  status,
  customers,
  orders,
  customerRelations: relations(customers, ({ many }) => ({ orders: many(orders) })),
  orderRelations: relations(orders, ({ one }) => ({
    owner: one(customers, { fields: [orders.customer], references: [customers.id] }),
  })),
};
module.exports = schema;

const printResult = (value) => console.log(JSON.stringify(value, null, 1));
const runKit = (...options) =>
  execFileSync("node_modules/.bin/drizzle-kit", [...options, "--dialect=postgresql"]).toString();

async function main() {
  const url = process.env.DATABASE_URL;
  const database = drizzle(url, { schema });
  symlinkSync(path.join(__dirname, "../node_modules"), "node_modules");
  runKit("generate", `--schema=${__filename}`, "--out=migrations");
  await migrate(database, { migrationsFolder: "migrations" });
  runKit("pull", `--url=${url}`, "--out=pulled");
  const { tables, enums } = JSON.parse(readFileSync("pulled/meta/0000_snapshot.json"));
  printResult([tables["public.customers"], tables["public.orders"], enums]);
  printResult(runKit("push", `--url=${url}`, `--schema=${__filename}`).trim().split("\n").at(-1));

  for (let index = 1; index < 4; ++index) {
    const email = `C${index}@example.com`;
    const [{ id }] = await database.insert(customers).values({ email }).returning();
    const makeOrder = (_, count) => ({ customer: id, total: 9.5 * count, tags: ["gift"] });
    await database.insert(orders).values(Array.from({ length: index }, makeOrder));
  }
  await database.transaction(async (transaction) => {
    const update = transaction.update(orders).set({ status: "paid", total: 5 });
    const paid = transaction.$with("paid").as(update.where(eq(orders.id, 1)).returning());
    printResult(await transaction.with(paid).select().from(paid));
  });
  await database
    .insert(customers)
    .values({ email: "C1@example.com" })
    .onConflictDoUpdate({ target: customers.email, set: { profile: { floor: 1 } } });
  await database.delete(customers).where(ilike(customers.email, "c2%"));
  printResult(
    await database.query.customers.findMany({
      with: { orders: { orderBy: orders.id } },
      orderBy: customers.id,
    }),
  );
  printResult(await database.select({ total: sum(orders.total) }).from(orders));
  await database.$client.end();
}

if (require.main === module) {
  main();
}
