"""Checks the promises of docs/guarantees.md on a real shard. See README.md."""
