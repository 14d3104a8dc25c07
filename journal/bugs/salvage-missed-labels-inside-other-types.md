# Salvage missed renamed labels inside other types

- **Found by** the outside check of subscriptions and salvage.
- **How it showed.** Two labels of an enum inside a composite type were renamed, and the row came back with another value.
- **Cause.** Labels were read only one level down.
- **Fix.** A type is walked through all its domains, arrays and fields. A change of fields is a difference too.
- **Test.** `tests/cluster/test_salvage_migrations.py`.
- **Cost.** Two queries for each user's type in a column.
