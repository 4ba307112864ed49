# A sign-out held at only one address

**Found by** an independent test of the pages.

**How it showed.** A person signed in at relay 1, which was killed. They followed Recordings to relay 3 and signed out there. The next person pressed Sign in at relay 2, and was signed in as the first, with no password.

**Cause.** A sign-out was a flag in one address's `localStorage`. The provider still knew the person, and relay 1's address still held a refresh token of its own.

**Fix.** `POST /api/signout` puts the sign-in on the list of revocations, which relays keep on disk and catch up with before they admit anybody. The page that signs in asks a relay about each new token, and if that is of a sign-in that has ended, has the provider ask for a password. [The decision](../../decisions/access/signing-out.md) has the other options.

**Tests.** `TestASignOutAsksFirstAndHoldsAtEveryAddressThoughOneWasDown` in Chromium, `TestASignOutEndsOnlyItsOwnSignInsAndAllTheirRenewals` and `TestTheLatestSignOutsAreKeptAndTakeNoRoomFromAnOperator`. `startWorkplace` can now restart a relay, and the OpenAPI test calls the new route.

**Cost.** One request more at each sign-in, and about 100 bytes on every relay's list for each sign-out. The list has a new kind of entry, `sign_out`. The last release keeps and passes it on, does not enforce it, and counts it towards its 10,000.
