# A restore under a running relay undid revocations

Found by an independent test of the operator's tools.

**How it showed.** With `revocations.json` replaced or deleted while relays ran, `--check` still confirmed, and after a restart the token worked. A backup that was put back was overwritten.

**Cause.** A relay compared its list with what it had last written, and never looked at the file. So did a gateway.

**Fix.** Both look before each save. Another file is merged, a missing one is written again, and a damaged one is kept aside.

**Tests.** `TestAFileThatIsReplacedOrDeletedMeanwhileLosesNothing`.
