# A revoked name and rank kept a camera

Found by an independent test of access.

**How it showed.** A publisher renewed with another name's token, and stayed live under the first name after that was revoked.

**Cause.** A session keeps its first name and rank, and only its latest token was checked.

**Fix.** Such a session ends when its first token is revoked, and may dial again as who it is.

**Tests.** `TestAPublisherKeepsNoRevokedNameThroughARenewal`.
