# 410 for a frame of the live run

**Found by** an independent test of the core. A camera restarted while its relay was cut off. That relay said of the new run's frames that the camera had restarted since.

**Cause.** It took any run but its own for an earlier one.

**Fix.** A relay says so only while it hears its own publisher, and either hears every member or saw that run give way. Otherwise it waits, and then answers 503.

A later test of the core got the same 410 for a main that was late or cut off for 4 s, while its spare was shown. A run with the better right to the name is not called ended while it has a session there, or is heard of.

A third got it from a spare's relay where the main had no session: when the main faded for 3 s, and just after that relay's cut had healed. A spare now remembers for a minute that the run it yields to was sending, unless that hung up there.
And a relay does not call an unknown run ended while a peer claims the name. On real processes all 268 requests then got 200.
A spare that connected during the fade still gave 410, so a claim that was dry now counts for a minute (`TestARunIsNotCalledEndedByASpareThatBeganWhileItWasSilent`). One that connected over 10 s into a fade found no claim, since only a relay with a session of that camera had looked. The directory now notes each dry claim as it comes (`TestARunIsNotCalledEndedByASpareThatBeganLateInItsSilence`).

**Tests.** `TestARunIsNotCalledEndedByTheRelayOfASpareWhereItHasNoSession`, `TestARunIsNotCalledEndedWhileItMayBeLiveOnAnotherRelay`, `TestARunIsNotCalledEndedWhileASpareStandsInForIt`.

**Cost, and what is left.** While a member is silent, a frame of a run that ended on another relay gets 503 after 30 s. One that has been silent for as long counts as ended. A frame of a main that hung up on another relay than its spare's gets 503 for a minute, and so does one of a camera that was killed and came back on another relay.
