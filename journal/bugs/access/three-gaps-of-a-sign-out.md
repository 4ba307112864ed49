# Three gaps of a sign-out

**Found by** an independent test of [the second fix](sign-outs-filled-their-list-and-went-unheard.md), and a review.

| How it showed | Cause | Fix |
|---|---|---|
| A sign-in worked again after 8,000 later sign-outs, or a day after the list had filled with revocations | The list dropped it | What is dropped is folded into one entry for each of 1,024 cohorts of names, which ends every sign-in of that cohort up to the latest that was dropped |
| Somebody who had given their password at two addresses stayed signed in at one | Relays knew a sign-in only by `auth_time` | A sign-out also ends the earlier sign-ins that have its `sid`. Many providers send none, so the browser also notes its last sign-out in a cookie of the whole domain. A page that finds a later one than its sign-in leaves |
| A relay that nobody could tell signed the next person in as the first | Only relays carried the word | While that cookie says that no password has been given since, the page asks the provider for one |

[The decision](../../decisions/access/signing-out.md#what-a-list-drops-and-what-no-relay-hears) has the other options.

**Tests.** `TestASignOutThatIsDroppedStillHoldsAndEndsNoLaterSignIn`, `TestASignOutThatWasStoredWithNoCohortHolds`, `TestASessionsSignOutEndsOnlyThatBrowsersEarlierSignIns`, and in a browser `TestASignOutThatNoRelayHasHeardEndsTheBrowsersSignInsAtOtherAddresses`. `TestASignOutOutlastsThousandsOfLaterOnes` and `TestASignOutEndsBothSignInsOfABrowserThatGaveItsPasswordTwice` are no longer expected to fail.

**Cost.** A sign-in that is older than a dropped one of its cohort ends too, with its pictures, and needs the password again. The summaries take up to 1,024 of the 2,000 places that a rollback leaves to operators. With a `sid`, and a provider whose clock is behind, a new password is refused for that long after a sign-out. Any site in the relays' domain can set the cookie, and so sign its visitor out.

**What is left.** Addresses that share no domain share no cookie. A cut-off relay there could be safe only by asking everybody for a password whenever a member is silent, which is just when people are moved to it.
