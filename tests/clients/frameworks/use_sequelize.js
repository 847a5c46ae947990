// Migrates, introspects and runs queries with Sequelize. Prints what it sees.
const { Sequelize, DataTypes, Op } = require("sequelize");

const printResult = (value) => console.log(JSON.stringify(value, null, 1));

async function main() {
  const sequelize = new Sequelize(process.env.DATABASE_URL, {
    logging: false,
    define: { timestamps: false },
  });
  const Customer = sequelize.define("customer", {
    email: { type: DataTypes.STRING(200), allowNull: false, unique: true },
    profile: { type: DataTypes.JSONB, comment: "Preferences" },
  });
  const Order = sequelize.define(
    "order",
    {
      total: { type: DataTypes.DECIMAL(10, 2), defaultValue: 0 },
      tags: DataTypes.ARRAY(DataTypes.TEXT),
      placedAt: DataTypes.DATE,
    },
    { indexes: [{ fields: ["placedAt", { name: "total", order: "DESC" }] }] },
  );
  Customer.hasMany(Order, { onDelete: "CASCADE" });
  Order.belongsTo(Customer);
  await sequelize.sync({ force: true });
  await sequelize.sync({ alter: true });

  const schema = sequelize.getQueryInterface();
  await schema.addColumn("orders", "note", DataTypes.STRING);
  await schema.changeColumn("orders", "note", { type: DataTypes.TEXT, defaultValue: "none" });
  await schema.renameColumn("orders", "note", "remark");
  printResult((await schema.showAllTables()).sort());
  for (const table of ["customers", "orders"]) {
    printResult(Object.entries(await schema.describeTable(table)).sort());
    printResult((await schema.showIndex(table)).map((index) => index.definition));
    printResult(await schema.getForeignKeyReferencesForTable(table));
  }

  for (let index = 0; index < 4; ++index) {
    const orders = Array.from({ length: index }, (_, count) => ({
      total: 9.5 * count,
      tags: ["gift"],
      placedAt: new Date(1e12),
    }));
    const customer = { email: `C${index}@example.com`, profile: { floor: index % 2 }, orders };
    await Customer.create(customer, { include: Order });
  }
  await sequelize.transaction(async (transaction) => {
    const order = await Order.findOne({ order: ["id"], lock: true, skipLocked: true, transaction });
    await order.increment("total", { by: 2, transaction });
  });
  await Customer.create({ email: "C0@example.com" }).catch((error) => printResult(error.fields));
  await Customer.upsert({ email: "C0@example.com", profile: {} });
  printResult(await Customer.destroy({ where: { email: { [Op.iLike]: "c2%" } } }));
  printResult(
    await Customer.findAndCountAll({
      where: { "profile.floor": 1 },
      include: {
        model: Order,
        attributes: ["total", "tags", "placedAt"],
        where: { tags: { [Op.contains]: ["gift"] } },
      },
      order: ["id", [Order, "total"]],
      distinct: true,
      limit: 2,
    }),
  );
  printResult(await Order.sum("total"));
  await sequelize.drop();
  await sequelize.close();
}

main();
