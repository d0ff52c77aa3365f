"""Runs Django queries and migrations on the table "django" of the gateway that PGHOST names."""

import os

import django
from django.conf import settings
from django.db import connection, migrations, models, transaction
from django.db.migrations.executor import MigrationExecutor
from django.db.migrations.state import ModelState, ProjectState

settings.configure(
    DATABASES={
        "default": {"ENGINE": "django.db.backends.postgresql", "NAME": os.environ["PGDATABASE"]}
    }
)
django.setup()


class Parcel(models.Model):
    """The model's primary key is not the partition key, so save() assigns the latter."""

    note = models.TextField(primary_key=True)
    key = models.IntegerField(db_column="id")
    amount = models.IntegerField(null=True)

    class Meta:
        app_label = "freight"
        db_table = "django"


KEYS = list(range(0, 3000, 100))
parcels = Parcel.objects
parcels.bulk_create(Parcel(note=f"n{key}", key=key, amount=1) for key in KEYS)
with transaction.atomic():
    parcel = parcels.select_for_update().get(note="n1500")
    parcel.amount = 10
    parcel.save()
parcels.update_or_create(note="n2500", defaults={"amount": 100})
assert [parcel.key for parcel in parcels.order_by("key").iterator(chunk_size=7)] == KEYS

state = ProjectState()
state.add_model(ModelState.from_model(Parcel))
executor = MigrationExecutor(connection)
OPERATIONS = [
    migrations.AddField("parcel", "priority", models.IntegerField(default=2, db_index=True)),
    migrations.AlterField("parcel", "amount", models.BigIntegerField(null=True)),
    migrations.RenameField("parcel", "amount", "mass"),
    migrations.AddIndex("parcel", models.Index(fields=["mass"], name="django_by_mass")),
    migrations.AlterField("parcel", "priority", models.IntegerField(default=2)),
    migrations.RunSQL("COMMENT ON COLUMN django.mass IS 'in kg'"),
]
for index, operation in enumerate(OPERATIONS):
    migration = migrations.Migration(f"{index:04}", "freight")
    migration.operations = [operation]
    state = executor.apply_migration(state, migration)

migration = migrations.Migration("pair", "freight")
migration.operations = [
    migrations.AlterField("parcel", "priority", models.IntegerField(null=True)),
    migrations.RunSQL("ALTER TABLE django_pair ADD priority int"),
]
executor.apply_migration(state, migration)

assert len(executor.recorder.applied_migrations()) == len(OPERATIONS) + 1
with connection.cursor() as cursor:
    constraints = connection.introspection.get_constraints(cursor, "django")
    assert [name for name, value in constraints.items() if value["index"]] == ["django_by_mass"]
    columns = connection.introspection.get_table_description(cursor, "django")
    assert [column.name for column in columns] == ["id", "note", "mass", "priority"]
    cursor.execute("SELECT col_description('django'::regclass, 3)")
    assert cursor.fetchone() == ("in kg",)
    cursor.execute("SELECT sum(mass), sum(priority), pg_typeof(max(mass))::text FROM django")
    assert cursor.fetchone() == (138, 60, "bigint")

print("passed")
