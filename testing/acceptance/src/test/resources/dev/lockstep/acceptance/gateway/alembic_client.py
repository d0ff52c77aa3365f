"""Runs Alembic operations on the table "alembic" of the gateway that PGHOST names."""

import sqlalchemy as sa
from alembic.migration import MigrationContext
from alembic.operations import Operations

engine = sa.create_engine("postgresql+psycopg2://")

with engine.begin() as connection:
    connection.execute(sa.text("INSERT INTO alembic SELECT generate_series(0, 2999, 100)"))

with engine.begin() as connection:
    context = MigrationContext.configure(connection)
    assert context.get_current_revision() is None
    operations = Operations(context)
    versions = operations.create_table("alembic_version", sa.Column("version_num", sa.String(32)))
    operations.add_column("alembic", sa.Column("priority", sa.Integer, comment="1 is highest"))
    operations.alter_column("alembic", "amount", type_=sa.BigInteger, new_column_name="mass")
    operations.add_column("alembic_pair", sa.Column("priority", sa.Integer))
    operations.create_index("alembic_by_mass", "alembic", ["mass"])
    operations.bulk_insert(versions, [{"version_num": "first"}])

with engine.begin() as connection:
    assert MigrationContext.configure(connection).get_current_revision() == "first"
    metadata = sa.MetaData()
    metadata.reflect(connection)
    table = metadata.tables["alembic"]
    assert table.columns.keys() == ["id", "note", "mass", "priority"]
    assert metadata.tables["alembic_2"].columns.keys() == table.columns.keys()
    assert isinstance(table.c.mass.type, sa.BigInteger)
    assert table.c.priority.comment == "1 is highest"
    assert [index.name for index in table.indexes] == ["alembic_by_mass"]
    rows = connection.execution_options(yield_per=7).execute(table.select().order_by(table.c.id))
    assert [row.id for row in rows] == list(range(0, 3000, 100))

print("passed")
