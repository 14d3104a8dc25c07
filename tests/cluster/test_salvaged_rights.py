"""Salvaged rows are no way round a policy."""

import psycopg
import pytest
from harness import free_ports, sql


def test_neither_default_privileges_nor_reading_all_data_open_salvaged_rows(new_shard):
    shard = new_shard().up(standbys=0, settings=["history_window=1h"])
    shard.sql(
        """CREATE USER tenant PASSWORD 'x'; CREATE USER reader PASSWORD 'x' IN ROLE pg_read_all_data;
           ALTER DEFAULT PRIVILEGES GRANT USAGE ON SCHEMAS TO tenant;
           ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO tenant;
           CREATE TABLE accounts (id int PRIMARY KEY); INSERT INTO accounts VALUES (1);
           ALTER TABLE accounts ENABLE ROW LEVEL SECURITY"""
    )
    shard.run("backup", "create")
    shard.run("restore-point", "before")
    shard.sql("DELETE FROM accounts")
    shard.run("salvage", "accounts", "--to-name", "before", "--into", "saved", "--port", free_ports(200))
    assert shard.sql("TABLE saved.accounts") == [(1,)]
    assert sql(f"{shard.conninfo()} user=reader password=x", "TABLE saved.accounts") == []
    with pytest.raises(psycopg.errors.InsufficientPrivilege):
        sql(f"{shard.conninfo()} user=tenant password=x", "TABLE saved.accounts")
