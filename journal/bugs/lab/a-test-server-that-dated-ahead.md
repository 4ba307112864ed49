# A test's server dated its pictures ahead

Found by the tests, once, on a busy host.

**How it showed.** `TestACameraWhoseClockIsSetBackComesBack` stayed dark. Its server's clock had been set back by 3 s, and the agent found its reports only 2.42 s slow.

**The cause.** That server dated every picture from when the first had reached it. The first was 0.6 s late, so its reports said that pictures were taken after they came, by the server's own date. The agent rightly takes such a date for another clock's.

**The fix** is in the test's server, which now counts from its quickest picture. No limit or timing of any test is changed.

**The cost.** None.

Somebody else confirmed the cause: with the first packet held for 0.6 s, the old server failed six runs of six, and the new one none. Both caught the same four worse systems.

**What is left.** A real source whose reports run ahead of its server's date stays dark in the same way. `TestAWallClockThatIsSetBackCostsNoPictureThoughReportsRunAheadOfTheDate` is expected to fail.
