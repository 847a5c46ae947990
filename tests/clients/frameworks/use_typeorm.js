// Migrates, introspects and runs queries with TypeORM. Prints what it sees.
const { DataSource, EntitySchema, ILike, TableColumn } = require("typeorm");

const printResult = (value) => console.log(JSON.stringify(value, null, 1));

const Customer = new EntitySchema({
  name: "customer",
  columns: {
    id: { type: "uuid", primary: true, generated: "uuid" },
    email: { type: "varchar", length: 200, unique: true, comment: "Login name" },
    profile: { type: "jsonb", default: {} },
    createdAt: { type: "timestamptz", precision: 3, createDate: true },
  },
  relations: {
    orders: { type: "one-to-many", target: "order", inverseSide: "customer", cascade: true },
  },
});
const Order = new EntitySchema({
  name: "order",
  columns: {
    id: { type: "int", primary: true, generated: true },
    status: { type: "enum", enum: ["new", "paid"], default: "new" },
    total: { type: "numeric", precision: 10, scale: 2 },
    tax: { type: "numeric", generatedType: "STORED", asExpression: "total * 0.2" },
    tags: { type: "text", array: true, nullable: true },
  },
  relations: { customer: { type: "many-to-one", target: "customer", onDelete: "CASCADE" } },
  indices: [{ columns: ["status", "total"], where: "total > 0" }],
  checks: [{ expression: "total >= 0" }],
});

class AddNote1700000000000 {
  up = (runner) =>
    runner.addColumn("order", new TableColumn({ name: "note", type: "text", default: "'none'" }));
  down = (runner) => runner.dropColumn("order", "note");
}

async function main() {
  const source = await new DataSource({
    type: "postgres",
    url: process.env.DATABASE_URL,
    entities: [Customer, Order],
    migrations: [AddNote1700000000000],
    synchronize: true,
  }).initialize();
  await source.runMigrations();
  const runner = source.createQueryRunner();
  for (const name of ["customer", "order"]) {
    const table = await runner.getTable(name);
    table.columns.sort((left, right) => left.name.localeCompare(right.name));
    table.indices.forEach((index) => index.columnNames.sort());
    printResult(table);
  }
  await runner.release();
  await source.undoLastMigration();
  printResult((await source.driver.createSchemaBuilder().log()).upQueries);

  const customers = source.getRepository(Customer);
  for (let index = 0; index < 4; ++index) {
    const orders = Array.from({ length: index }, (_, count) => ({ total: 9.5 * count }));
    await customers.save({ email: `C${index}@example.com`, orders });
  }
  await source.transaction("REPEATABLE READ", async (manager) => {
    const lock = { mode: "pessimistic_write" };
    const order = await manager.findOne(Order, { where: { id: 1 }, lock });
    await manager.update(Order, order.id, { status: "paid", total: 5 });
  });
  await customers.upsert({ email: "C0@example.com", profile: { floor: 1 } }, ["email"]);
  printResult(await customers.delete({ email: ILike("c2%") }));
  const [page, count] = await customers.findAndCount({
    relations: { orders: true },
    order: { email: "ASC" },
    take: 2,
  });
  printResult([count, page.map(({ email, profile, orders }) => [email, profile, orders])]);
  await source.dropDatabase();
  await source.destroy();
}

main();
