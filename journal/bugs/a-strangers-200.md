# Any answer with status 200 counted as a stored object

**Found by** the outside check of disks and stores, on 0.3.0.

**How it showed.** A load balancer answered for S3 with its own page for 40 s. The archived position rose, the nodes deleted that log, and the archive had a gap for good.

**Cause.** The client judged a request by its status alone. The same page passed for a damaged object on a read, and for a removal.

**Fix.** A success must have S3's form: a tag, no HTML, and no body for an upload or a removal. An upload counts once the server has echoed its CRC32C or its MD5; otherwise it is read back.
An error without S3's XML is an outage, and is retried.

**Test.** `S3.TakesNoStrangersPageForSuccess`, `S3.AnObjectIsStoredOnlyWhenTheServerVouchesForItsBytes`.

**Cost.** A server that echoes neither checksum is read once for each upload. A wrong `s3_endpoint` that answers 404 is reported after 15 s, not at once.

A tag alone was rejected as proof, since web servers give their static pages one.

## A page with a tag passed for an object

**Found by** a check of 0.4.0. A load balancer's JSON notice had an ETag, as web frameworks give by default. It passed for `keeps-removed`, so pulses went where nobody looked, and for every count, so the tally leapt past its end.

**Cause.** The first fix listed what a stranger's answer looks like. That list has no end.

**Fix.** An answer must show that it is to this request. Each GET asks for a random `response-content-type`, which S3 gives back. `NoSuchKey` must name the key, and a listing its prefix. A 412 needs S3's XML.
Where a server gives neither the type nor the key, a listing of that key decides, at the cost of one more request. A tally that has leapt is followed past its end.

| Rejected | Why |
|---|---|
| Demanding `x-amz-request-id` | A notice that is served from another bucket has it too |
| Checking each object's contents | A page would then count as damage, and behind a balancer with one bad server it can read so twice |

**Wrong guess.** The first version took `NoSuchKey` in answer to that listing for absence. Its test caught that.

**Tests.** `S3.OnlyItsOwnAnswerSaysThatAnObjectExists` and `...IsAbsent`.
