# A still that a proxy refused was blamed on the camera

Found by an independent test of plain use.

**How it showed.** Behind nginx, a still of 1.3 MB ended after 30 s in "the camera or its relay does not answer". The camera had answered up to 17 times, and got 413 each time.

**The cause.** The publisher ignored the status of its upload, and no guide gave a size for bodies.

**The fix.** The publisher tells the relay, which answers at once with the cause and nginx's setting. The guide gives it too.

**The test.** `TestAStillThatAProxyRefusesSaysSo`.

**What is left.** The still does not come until the proxy is set. To send it in parts was not tried.
