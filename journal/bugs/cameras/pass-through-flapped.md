# Passing through stopped and started at each intra picture

**Found by** a later independent test of the connectors. With `--pass-through`, each I picture that was no IDR restarted the decoder twice.

**Cause.** It was taken for the start of a gradual refresh, until the next IDR.

**Fix.** It is passed as an ordinary frame. A call that refreshes gradually, or has had no IDR for 10 s at such a picture, is encoded from then on.

**Tests.** `TestAnIntraPictureBetweenIDRPicturesDoesNotEndPassingThrough`.

**Cost, and what is left.** None.
