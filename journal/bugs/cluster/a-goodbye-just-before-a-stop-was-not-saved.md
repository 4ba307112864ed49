# A goodbye just before a stop was not saved

**Found by** an independent test of the fix by which a lone relay counts one that joins it. `e0295162` does not have it.

**How it showed.** A script stopped the relay that had joined, and at once the lone one. At its next start that admitted nobody.

**The cause.** The file `joined` was brought up to date every 250 ms, and not at a stop.

**The fix.** A relay saves it as it hands on its state. A kill within those 250 ms still leaves the file, which is the safe side.

**The test.** `TestARelayThatStopsJustAfterItsOnlyPeersGoodbyeStartsAlone`. It costs a stop one look at the disk.
