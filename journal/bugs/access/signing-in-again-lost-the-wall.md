# Signing in again lost the wall

**Found by** an independent test of the pages. A token expired, and a new one was pasted. The page came back with another camera, no wall and no limit on quality.

**Cause.** The form built the next address from the settings as they were when the page was loaded. Only the page of recordings kept those up to date.

**Fix.** The form reads the present address, for every page.

**Test.** `TestSigningInAgainKeepsTheWall` fails without it. It costs nothing.
