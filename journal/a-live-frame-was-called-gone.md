# 410 for a frame of the live run

**Found by** an independent test of the core. A camera restarted while its relay was cut off. That relay said of the new run's frames that the camera had restarted since.

**Cause.** It took any run but its own for an earlier one.

**Fix.** A relay says so only while it hears its own publisher, and either hears every member or saw that run give way. Otherwise it waits, and then answers 503.

**Tests.** `TestARunIsNotCalledEndedWhileItMayBeLiveOnAnotherRelay`.

**Cost, and what is left.** While a member is silent, a frame of a run that ended on another relay gets 503 after 30 s.
