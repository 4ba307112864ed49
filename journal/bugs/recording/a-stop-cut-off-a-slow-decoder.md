# A stop cut off the backlog of a slow decoder

**Found by** CI on a host that lost a third of its time. `TestNeitherADeadDecoderNorAStopCostsAReencodedSourceAPicture` had 49 of 240 pictures recorded. The agent said so, and exited with an error.

**Cause.** A source that is recorded by way of its decoder had 10 s after a stop, by the wall clock, however well the decoder was getting on. That is less than a hung decoder takes to be replaced. If the link's own wait had run out, the decoder got no time at all. The product was at fault, and not the test.

**Fix.** Once the agent has hung up, no more can come, so the decoder has as long as it needs. The wait ends after 30 s with no picture. It is counted in steps, so a pause of the agent's is only one step.

**Test.** `TestAStopWaitsForABacklogForAsLongAsItIsBeingDecoded`.

**Cost.** A stop can take as long as 96 MB of backlog take to decode. A second signal still ends the agent at once.
