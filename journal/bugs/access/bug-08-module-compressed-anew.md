# Bug 8: the module was compressed anew for each request

Found by the security review.

**How it showed.** With no token, 200 connections that asked for the module in `zstd` or `GZIP` left a viewer 29 frames of 239, on a busy host.

**Cause.** The module is kept in Brotli and gzip. Asked for in anything else, its plain 3.3 MB went through the server's compressor, any number at once.

**Fix.** Nothing under `/static/` is compressed for a request, and a coding's name is read without regard to case. That alone traded CPU for
traffic: the same requests drew 10.4 GB in 8 s, where they had drawn 0.9 to 1.4. So one address now gets 25 MB of static files a second, after 512 MB.
A sibling: one `Range` header could ask for thousands of parts. Such a request gets the whole file.

**Cost.** A client that takes neither Brotli nor gzip gets the module plain. Past a thousand first visits at once from one address, the rest share 200 Mbps.

**Tests.** `TestTheModuleIsNotCompressedAnewForARequest`, `TestARequestForManyRangesGetsOnePart`, `TestOneSiteCannotTakeAllTheTraffic`.
In `TestFetchingTheModuleHarmsNobody` the flood now draws 0.7 GB in each coding, and the bystander misses no frame.

**Left.** Like every limit for an address, this one does not apply to a proxy on 127.0.0.1.
