# 410 for a frame of the live run

**Found by** an independent test of the core. A camera restarted while its relay was cut off. That relay said of the new run's frames that the camera had restarted since.

**Cause.** It took any run but its own for an earlier one.

**Fix.** A relay says so only while it hears its own publisher, and either hears every member or saw that run give way. Otherwise it waits, and then answers 503.

A later test of the core got the same 410 for a main that was late or cut off for 4 s, while its spare was shown. A run with the better right to the name is not called ended while it has a session there, or is heard of.

**Tests.** `TestARunIsNotCalledEndedWhileItMayBeLiveOnAnotherRelay`, `TestARunIsNotCalledEndedWhileASpareStandsInForIt`.

**Cost, and what is left.** While a member is silent, a frame of a run that ended on another relay gets 503 after 30 s. One that has been silent for as long counts as ended.
