# The owner of a subscribed table became a superuser

The outside check of drivers found it. A plain role's trigger made a temporary table, or set `search_path` from a deferred trigger. A superuser's trigger on another table then ran the role's function.

One session applies all tables. It undid settings after each row, but deferred triggers ran later, one after another, and temporary objects stayed.

Settings are now undone after each queued trigger too. Code that is not a superuser's may not create temporary objects there, as on PostgreSQL.
Reading for other ways found a third: `SET CONSTRAINTS` fires another owner's deferred triggers under the caller's settings. It is refused as well. Cursors and prepared statements cannot be used from a function by SQL, so they carry nothing over.

PostgreSQL refuses deferred triggers of such owners altogether. We did not, since the manual promises them. The cost: a plain role's trigger that uses a temporary table now stops the subscription.

The test is `test_one_owners_trigger_leaves_nothing_for_anothers` in `tests/cluster/test_subscription_gaps.py`.
