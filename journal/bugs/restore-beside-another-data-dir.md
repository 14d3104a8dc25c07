# A restore with another `data_dir` gave an empty shard

**Found by** the outside check of volumes.

**How it showed.** `cluster up --from-repo R --set n1.data_dir=X` reported a restore, and started a healthy shard with no table.

**Cause.** The command restored into `n1` under `--dir`, whatever that node's settings said.

**Fix.** It takes the folder from the node's settings. The check for a folder that is left from something else uses the same.

**Test.** `test_a_restored_shard_has_its_data_wherever_its_first_folder_is`.

**Cost.** None.
