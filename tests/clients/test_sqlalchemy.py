"""A SQLAlchemy model is created, reflected, queried and dropped as on PostgreSQL."""

from decimal import Decimal

import pytest
import sqlalchemy as sa
from sqlalchemy import orm
from sqlalchemy.dialects import postgresql

from harness.gateway import start_gateway
from tests.clients.programs import get_address, make_url

Base = orm.declarative_base()


class Customer(Base):
    __tablename__ = "customers"
    __table_args__ = {"comment": "People who order"}
    id = sa.Column(sa.Integer, primary_key=True)
    email = sa.Column(sa.String(200), nullable=False, unique=True, comment="Login name")
    profile = sa.Column(postgresql.JSONB)
    orders = orm.relationship("Order", backref="customer", order_by="Order.id",
                              cascade="all, delete", passive_deletes=True)


class Order(Base):
    __tablename__ = "orders"
    id = sa.Column(sa.BigInteger, sa.Identity(start=100), primary_key=True)
    customer_id = sa.Column(sa.ForeignKey(Customer.id, ondelete="CASCADE"), index=True)
    status = sa.Column(sa.Enum("new", "paid", name="order_status"), server_default="new")
    quantity = sa.Column(sa.Integer, sa.CheckConstraint("quantity > 0"),
                         server_default=sa.text("1"))
    total = sa.Column(sa.Numeric(10, 2), nullable=False)
    tags = sa.Column(postgresql.ARRAY(sa.Text))
    placed_at = sa.Column(sa.DateTime(timezone=True), server_default=sa.func.now())


sa.Index("customers_lower_email", sa.func.lower(Customer.email))
sa.Index("orders_bulk", Order.placed_at.desc(), postgresql_where=Order.quantity > 10)


def reflect_schema(engine):
    inspector = sa.inspect(engine)
    metadata = sa.MetaData()
    metadata.reflect(engine)
    methods = [inspector.get_columns, inspector.get_pk_constraint, inspector.get_foreign_keys,
               inspector.get_indexes, inspector.get_unique_constraints,
               inspector.get_check_constraints, inspector.get_table_comment]
    return [inspector.get_enums(),
            *(repr(method(name)) for name in sorted(metadata.tables) for method in methods)]


def run_orm_queries(engine):
    with orm.Session(engine) as session:
        session.add_all(
            Customer(email=f"C{index}@example.com", profile={"city": f"City {index % 2}"},
                     orders=[Order(total=Decimal("9.99") * count, tags=["gift"])
                             for count in range(index)])
            for index in range(5))
        session.commit()
        order = session.query(Order).order_by(Order.id).with_for_update(skip_locked=True).first()
        order.status = "paid"
        with pytest.raises(sa.exc.IntegrityError), session.begin_nested():
            session.add(Customer(email="C0@example.com"))
        upsert = postgresql.insert(Customer).values(email="C0@example.com", profile={})
        session.execute(upsert.on_conflict_do_update(
            index_elements=[Customer.email], set_={"profile": upsert.excluded.profile}))
        session.delete(session.query(Customer).filter(Customer.email.ilike("c2@%")).one())
        session.commit()

        customers = session.query(Customer).order_by(Customer.id).limit(3)
        loaded = [[(order.id, order.status, order.tags) for order in customer.orders]
                  for load in (orm.joinedload, orm.selectinload, orm.subqueryload)
                  for customer in customers.options(load(Customer.orders)).populate_existing()]
        totals = (session.query(Customer.email, sa.func.sum(Order.total)).outerjoin(Order)
                  .group_by(Customer.id).order_by(Customer.email).all())
        count = session.query(Customer).filter(Customer.profile["city"].astext == "City 1",
                                               Customer.orders.any(Order.status > "new")).count()
        return [loaded, totals, count]


@pytest.mark.filterwarnings("ignore:Skipped unsupported reflection of expression-based index")
def test_model_behaves_as_on_postgres_through_a_switchover(cluster, postgres):
    results = []
    with start_gateway(cluster) as gateway:
        for server in postgres, get_address(gateway):
            engine = sa.create_engine(make_url(server))
            Base.metadata.create_all(engine)
            result = reflect_schema(engine) + run_orm_queries(engine)
            if server is not postgres:
                cluster.switch_primary(cluster.get_standbys()[0])
            with engine.begin() as pooled_connection:
                pooled_connection.execute(sa.text("TRUNCATE customers RESTART IDENTITY CASCADE"))
            results.append(result + run_orm_queries(engine))
            Base.metadata.drop_all(engine)
            assert reflect_schema(engine) == [[]]
            engine.dispose()
    for expected, actual in zip(*results, strict=True):
        assert actual == expected
