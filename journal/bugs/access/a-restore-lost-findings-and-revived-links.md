# A restore left out findings, or brought revoked links back

**Found by** an independent test. The guide restored only cameras' pieces, and its lifecycle rule would have deleted findings. An old copy of the shared folder undid revocations.

**Cause.** The guide was written before the shared folder, and a link's revocation was only in the store.

**Fix.** The guide restores findings, pictures and downloads, and never links. In case somebody restores all the same, a relay also puts each revoked link in the cluster's list of revocations, until it expires. At first sign-outs and expired entries counted toward the half of that list which links may take, as an independent test found.

**Test.** `TestAnOldCopyOfTheStoreBringsNoRevokedLinkBack`.

**Cost.** A store that is lost ends all links. Revoked links take places in the list, though none once it is half full, and a relay with no `--state-dir` remembers none.
