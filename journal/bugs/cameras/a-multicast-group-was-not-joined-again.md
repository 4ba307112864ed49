# A multicast group was not joined again

**Found by:** an independent test of the fix that keeps a UDP port open through a silence.

**How it showed.** After its interface was replugged, a recording agent heard nothing more.

**Cause.** A membership dies with its interface. Opening the port again had renewed it.

**Fix.** A silent socket joins its group again twice a second.

**Test.** `TestAGroupIsHeardAgainAfterItsInterfaceIsReplugged`.

**Cost.** None known.
