# A cache that was slow to read was dropped

**Found by** developers, by reading, after `TestALoneRelayKeepsTheOrderOfTwoStockEncodersInItsCache` had failed once on a very busy host.

**Cause.** A relay that starts waits 1 s for its cache. What came later was thrown away, so the encoder that was back last kept the name.

**Fix.** It is taken whenever it comes, and encoders that were taken for new are judged again.

**Test.** `TestACacheThatIsSlowToReadStillGivesTheOrderOfTwoEncoders`.

**Not proved** to be that failure, whose output was not kept. The old test passed 168 times with 24 at once on two cores, 60 times among random pauses of up to 1.7 s, and 18 times with the cache written each millisecond, which would have shown a save that races the stop.
