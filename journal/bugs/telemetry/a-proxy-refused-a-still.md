# A still that a proxy refused was blamed on the camera

Found by an independent test of plain use.

**How it showed.** Behind nginx, a still of 1.3 MB ended after 30 s in "the camera or its relay does not answer". The camera had answered up to 17 times, and got 413 each time.

**The cause.** The publisher ignored the status of its upload, and no guide gave a size for bodies.

**The first fix.** The publisher tells the relay, which answers at once with the cause and nginx's setting. The guide gives it too. But the still did not come.

**The second.** After a 413 the publisher sends only the first part: half as much each time, and under nginx's default, down to 60 kB. The relay that the viewer asked already resumes a still that ends early, so it asks for the rest.
A relay says in its ask that it takes parts, since an older one would call a part another still. Behind the same nginx, the 1.3 MB came in 4.7 s.

**The tests.** `TestAStillThatAProxyRefusesSaysSo` and `TestAStillComesInPartsThroughAProxyThatLimitsBodies`.

**The cost.** About a third of a second for each further part. A publisher keeps to the smaller size until it is restarted.
