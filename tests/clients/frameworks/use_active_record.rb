# Migrates, dumps the schema and runs queries with Rails's ActiveRecord. Prints what it sees.
require "active_record"

ActiveRecord::Base.establish_connection(ENV.fetch("DATABASE_URL"))
ActiveRecord::Migration.verbose = false
connection = ActiveRecord::Base.connection

class CreateOrders < ActiveRecord::Migration[6.1]
  def change
    enable_extension "pgcrypto"
    create_table :customers, id: :uuid, comment: "People who order" do |table|
      table.string :email, null: false, limit: 200, index: { unique: true }
      table.jsonb :profile, default: {}
      table.timestamps
      table.index "lower(email)", name: "customers_lower_email"
    end
    create_table :purchases do |table|
      table.references :customer, type: :uuid, foreign_key: { on_delete: :cascade }
      table.decimal :total, precision: 10, scale: 2, null: false, default: 0
      table.text :tags, array: true, default: []
      table.integer :lock_version, default: 0
      table.interval :delay
      table.binary :label
    end
  end
end

class ExtendOrders < ActiveRecord::Migration[6.1]
  def change
    rename_table :purchases, :orders
    add_column :orders, :state, :string, default: "new", comment: "Progress"
    rename_column :orders, :state, :status
    change_column_null :orders, :status, false
    add_index :orders, %i[status total], where: "total > 0", order: { total: :desc }
    add_check_constraint :orders, "total >= 0"
  end
end

class Customer < ActiveRecord::Base
  has_many :orders
  validates :email, uniqueness: { case_sensitive: false }, on: :signup
end

class Order < ActiveRecord::Base
  belongs_to :customer
  attribute :delay, :interval
end

migrations = [CreateOrders.new("CreateOrders", 1), ExtendOrders.new("ExtendOrders", 2)]
ActiveRecord::Migrator.new(:up, migrations, connection.schema_migration).migrate
puts ActiveRecord::SchemaDumper.dump(connection, StringIO.new).string.lines.grep_v(/plpgsql/)

4.times do |index|
  customer = Customer.create!(email: "C#{index}@example.com", profile: { city: "City #{index % 2}" })
  index.times do |count|
    customer.orders.create!(total: 9.99 * count, tags: ["gift"], delay: 90.minutes, label: "\0a")
  end
end
Order.transaction(isolation: :repeatable_read) do
  Order.lock("FOR UPDATE SKIP LOCKED").first.update!(status: "paid")
  Customer.transaction(requires_new: true) { Customer.create!(email: "C0@example.com") }
rescue ActiveRecord::RecordNotUnique => error
  p error.class
end
Customer.upsert_all([{ email: "C0@example.com", created_at: Time.now, updated_at: Time.now }],
                    unique_by: :email)
p Customer.new(email: "c0@example.com").valid?(:signup)
Customer.find_or_create_by!(email: "C2@example.com").destroy
p Order.joins(:customer).where("profile->>'city' = ?", "City 1").update_all("total = total + 1")
p Customer.eager_load(:orders).order(:email).limit(3).map { |customer| customer.orders.size }
p Customer.left_joins(:orders).group(:email).order(:email).sum(:total)
p Order.find_each(batch_size: 2).map { |order| order.attributes.except("customer_id") }
p connection.reset_pk_sequence!("orders"), connection.pk_and_sequence_for("orders").map(&:to_s)
connection.truncate_tables("orders", "customers")
connection.reset!
ActiveRecord::Migrator.new(:down, migrations, connection.schema_migration, 0).migrate
p connection.tables.sort
