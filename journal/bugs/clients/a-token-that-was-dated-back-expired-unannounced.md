# A token that was dated back expired with no warning

**Found by** an independent test of the pages.

**How it showed.** A provider dated its tokens of 40 s back by 20 s, and failed at each renewal. The picture ended with no warning.

**Cause.** The page took a token's life for `exp` less `iat`, from the moment at which it had asked. It cannot use its own clock, which may be wrong.

**Fix.** At sign-in the page compares `iat` with the `Date` of a relay's answer, and takes that lag off this token and every renewal. `expires_in` was not used, since it is the access token's.

**Test.** `TestASignInWhoseTokensAreDatedBackIsRenewedInTime`.

**Cost.** A sign-in that was stored before has no lag until its person signs in again.
