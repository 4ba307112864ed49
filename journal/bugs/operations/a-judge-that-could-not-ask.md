# A first relay that could not ask stopped all events

**Found by** an independent test of the operator's tools. With the first relay's outgoing HTTP dropped, a camera was live for 75 s on the others, and no event told of it.

**Cause.** The others followed any earlier relay that said it judged, however little it heard.

**Fix.** A judge says whom it did not hear, and such a relay does not follow it. That alone would let two judges undo each other's events across a partial cut. So a judge also asks a silent relay through two that answer.

**Tests.** `TestAFirstRelayThatCannotAskTheOthersStopsNoEvent`.

**Cost, and what is left.** Two more requests in each round for each silent member.
