# Bug 10: one offer cost 0.2 s and 226 MB

Found by the security review.

**How it showed.** 64 such offers at once, with any token, left a viewer 75 frames of 239.

**Cause.** For each of 128 formats, the reader went through all the attributes and copied those that matched. It had siblings: one long `a=fmtp`
was split again for every format (0.6 s), and the `a=mid`s were gathered again for every `a=group` (390 MB).

**Fix.** Attributes are put in a table by payload type once, a format that is listed twice is read once, and each is ranked once.
The dearest offer that we can make now takes 6 ms. And a relay reads 25 offers a second of those over 16 KB, from everybody together.

**Cost.** `a=rtpmap:*` and `a=fmtp:*`, which no specification allows, no longer apply to every format. An offer over 16 KB may wait its turn,
and gets 503 if that would take over 5 s. Smaller ones never wait.

**Tests.** `TestTheWorkForAnOfferIsInProportionToItsSize`, `TestLargeOffersTakeTurnsAndHoldUpNoOthers`.
In `TestDearOffersHarmNobody` the bystander now misses no frame.

**Left.** Smaller offers are bounded only by the 500 requests a second of an address, which a proxy on 127.0.0.1 must enforce itself.
