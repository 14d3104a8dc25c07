# Expiry deleted whatever lay under `backups/`

**Found by** the outside check of backups, on 0.3.0.

**How it showed.** Another shard's repository at `backups/NAME/` lost its identity, and with it the salt of its key.

**Cause.** Any folder with no plan and no lease was taken for remains, and all in it was removed.

**Fix.** Only names of Tideline's own forms are removed, in backups, streams, `incoming/` and unfinished uploads. Remains go only after one of their objects has passed the checksum, which covers the shard's id and the key. Verification reads only such names.

**Test.** `Proof.ExpiryAndVerificationLeaveOthersFilesAlone`, `S3.SweepsOnlyItsOwnUploads`.

**Cost.** One read for each folder of remains.
