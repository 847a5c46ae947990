"""Migrates, inspects, queries, dumps and loads with Django. Prints what it sees.

Run it in an empty directory, where it creates the application. The stage `serve` queries
once for each line of input, and then prints that line.
"""

import os
import sys
from pathlib import Path

import django
from django.conf import settings
from django.core.management import call_command
from django.db import IntegrityError, connection, transaction
from django.db.models import Count, Exists, F, OuterRef, Q, Sum, Window, functions

MODELS = """
from django.contrib.postgres.fields import ArrayField
from django.db import models

class Customer(models.Model):
    email = models.EmailField(unique=True)
    profile = models.JSONField(default=dict)
    groups = models.ManyToManyField("auth.Group")

class Order(models.Model):
    class Meta:
        indexes = [models.Index("total", name="large_orders", condition=models.Q(total__gt=10))]

    customer = models.ForeignKey(Customer, models.CASCADE, related_name="orders")
    total = models.DecimalField(max_digits=10, decimal_places=2)
    tags = ArrayField(models.TextField(), default=list)
    placed_at = models.DateTimeField()
"""
ADDED_FIELD = "    quantity = models.PositiveIntegerField(default=1)\n"


def run_queries(customers, orders):
    for index in range(4):
        customer = customers.create(email=f"C{index}@example.com", profile={"floor": index % 2})
        orders.bulk_create(orders.model(customer=customer, total=9.5 * count, tags=["gift"],
                                        placed_at=f"2024-0{index}-05T10:00Z")
                           for count in range(index))
    with transaction.atomic():
        order = orders.select_for_update(skip_locked=True).first()
        order.quantity = F("quantity") + 2
        order.save()
        try:
            with transaction.atomic():
                customers.create(email="C0@example.com")
        except IntegrityError as error:
            print(error)
        print([order.pk for order in orders.order_by("pk").iterator(chunk_size=2)])
    for order in orders.order_by("pk").iterator(chunk_size=2):
        print(order.pk, order.total, orders.update(total=F("total") + 1))
    customers.update_or_create(email="C0@example.com", defaults={"profile": {}})
    print(customers.filter(email__istartswith="c2").delete())
    for query in (
            customers.annotate(sum=Sum("orders__total"), count=Count("orders")),
            customers.filter(Q(profile__floor=1) | Q(profile__has_key="x"),
                             Exists(orders.filter(customer=OuterRef("pk")))),
            orders.filter(tags__contains=["gift"], placed_at__month=3).annotate(
                day=functions.TruncDay("placed_at"),
                rank=Window(functions.Rank(), order_by=F("total").desc()))):
        print(list(query.order_by("pk").values()))


def main():
    stage = sys.argv[1]
    sys.path.insert(0, "")
    Path("shop").mkdir(exist_ok=True)
    Path("shop/__init__.py").touch()
    Path("shop/models.py").write_text(
        MODELS if stage == "create" else MODELS.replace("digits=10", "digits=12") + ADDED_FIELD)
    settings.configure(
        DATABASES={"default": {"ENGINE": "django.db.backends.postgresql",
                               "NAME": os.environ["PGDATABASE"]}},
        INSTALLED_APPS=["django.contrib.auth", "django.contrib.contenttypes",
                        "django.contrib.sessions", "shop"],
        DEFAULT_AUTO_FIELD=f"django.db.models.{'' if stage == 'create' else 'Big'}AutoField",
        SECRET_KEY="test", USE_TZ=True)
    django.setup()
    call_command("makemigrations", "shop", name=stage)
    call_command("migrate")
    if stage == "create":
        return
    from shop.models import Customer, Order
    if stage == "serve":
        for line in sys.stdin:
            run_queries(Customer.objects, Order.objects)
            call_command("flush", interactive=False)  # Sequences skip values at a switchover.
            print(line, end="", flush=True)
        return
    call_command("inspectdb")
    with connection.cursor() as cursor:
        constraints = connection.introspection.get_constraints(cursor, "shop_order")
    # PostgreSQL lists NOT NULL constraints only since version 18.
    print(sorted(item for item in constraints.items() if not item[0].endswith("_not_null")))
    run_queries(Customer.objects, Order.objects)
    call_command("dumpdata", "shop", output="shop.json")
    call_command("flush", interactive=False)
    call_command("loaddata", "shop.json")
    Customer.objects.create(email="last@example.com")
    call_command("dumpdata", "shop", indent=1)
    call_command("migrate", "shop", "zero")


if __name__ == "__main__":
    main()
