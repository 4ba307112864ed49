# A check confirmed a name's older revocation

Found by an independent test of the core.

**How it showed.** A name was revoked, given a new token, and revoked again at a relay that was cut off, with exit status 3. That relay was lost and removed. `--check` then said "Saved on 2 of 2 relays", and the new token worked on both.

**Cause.** A check names only the kind and the ID, and a name's entry stays for good. So the old one stood in for the new.

| Option | Outcome |
|---|---|
| The relays notice | None that is left has heard of the second revocation |
| A flag with the date | The same command with `--check`, which the docs give, would still be wrong |
| **The command notes the date** | Chosen |

**Fix.** Until a name's revocation is confirmed, its date is kept under the user's state directory, for each signing key and edge. A check that finds an older one exits with 2, and gives both dates. Every check of a name prints the date that it covers, which is all that another machine can go by.

**A fault of the fix,** found by an independent test of it. A second try that reached no relay replaced the date of an unconfirmed first, which could then never be checked. It now leaves that date.

**Tests.** `TestACheckDoesNotTakeANamesOlderRevocationForTheLast`, `TestATryThatReachedNoRelayLeavesAnUnconfirmedRevocationToBeChecked`.
