# Bug 62: a silent NATS delayed a start, and a lone survivor drained for 25 s

Found by the audit of tests and documents, the review of the relay and the review of the viewer.

**How it showed.** With a NATS server that took connections and said nothing, a relay of four loops took 8.8 s to start. A relay whose peers were all dead took 25.2 s to exit.

**Cause.** The NATS client waits 2 s for each silent server, and the loops connected in turn. The Bus never says that the last peer has died, so the drain waited for heirs.

**Fix.** The loops wait for NATS for one second in all, and go on connecting in the background. A drain ends once no peer has been heard for 10 s, on the Bus or directly.

**Cost.** A relay that has been cut off from its whole cluster for 10 s no longer waits in a drain. It could hand nobody over; its clients fail over.

**Tests.** `TestAServerThatDoesNotAnswerDoesNotHoldUpTheStart` (`internal/server/bus`), `TestADrainLastsAsLongAsSomeRelayCouldTakeOver` (`internal/relay`).
