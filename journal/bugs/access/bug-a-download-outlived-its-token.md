# A download outlived its token

Found by an independent test of access.

**How it showed.** A slow reader still got its clip 37 s after its token was revoked, or had expired.

**Cause.** Only revocation was watched for, and only until the kernel had the last byte.

**Fix.** Any lapse resets the connection, until the kernel has sent all. An expiry first lets the answer begin: a reset with no status failed `TestAStillEndsWithItsToken`. An edge's stills are watched too.

**Tests.** `TestADownloadThatIsAllInTheKernelEndsWithItsToken`.

**Cost.** Only Linux says what its kernel holds.
