# A relay that was back from a cut did not know of a new one

**Found by** an independent test of the core. A relay was added while another was cut off. For a second after the healing, that one denied the new relay's camera, and gave complete lists and views without it: 8 times of 8.

**Cause.** All the members that it knew had answered. It learnt of others only by asking one peer every 2 s.

**Fix.** A roll call or a list also asks for the members, of each peer that is not heard or is just back. Reports and holdings say how many relays their maker hears, and an operator's answer is incomplete if that is more than the asker knows of, less those that are down. A judge that has not caught up after a start calls no camera down, since a removal on its disk may be old.

**Tests.** `TestARelayThatWasCutOffLearnsWhoHasJoinedBeforeItAnswers`, `TestARelayThatHasYetToLearnOfANewOneDoesNotSpeakForAll`.

**Cost, and what is left.** One more request for each such peer. An edge that was first heard during the cut is learnt only with the next roster. A relay with no `--state-dir` cannot tell an old disk from its own, so it believes a removal there, and names that relay in its 404.
