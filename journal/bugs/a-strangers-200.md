# Any answer with status 200 counted as a stored object

**Found by** the outside check of disks and stores, on 0.3.0.

**How it showed.** A load balancer answered for S3 with its own page for 40 s. The archived position rose, the nodes deleted that log, and the archive had a gap for good.

**Cause.** The client judged a request by its status alone. The same page passed for a damaged object on a read, and for a removal.

**Fix.** A success must have S3's form: a tag, no HTML, and no body for an upload or a removal. An upload counts once the server has echoed its CRC32C or its MD5; otherwise it is read back.
An error without S3's XML is an outage, and is retried.

**Test.** `S3.TakesNoStrangersPageForSuccess`, `S3.AnObjectIsStoredOnlyWhenTheServerVouchesForItsBytes`.

**Cost.** A server that echoes neither checksum is read once for each upload. A wrong `s3_endpoint` that answers 404 is reported after 15 s, not at once.

A tag alone was rejected as proof, since web servers give their static pages one.
