# A store was called at another host than its URL had

**Found by:** a review against the specification.

**How it showed.** By reading, and then by signing a link: with `AWS_REGION` set for some other program, a bucket at AWS was called in that region. It was always called by the dual-stack name, which a proxy may not allow.

**Cause.** The library makes AWS's host anew from the region.

**Fix.** The URL's host comes before the variable, and is kept.

**Tests.** `TestAStoreIsCalledAtTheHostThatItsURLNames`. No call to AWS was made.

**Cost.** A site with only IPv6 must have the dual-stack name in its URL.
