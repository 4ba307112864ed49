# Two relays sent video to a lossy WebSocket at a hop

Found by an independent test of the core.

**How it showed.** In 20 of 701 changes of relay, the old one's kernel repeated video up to 246 ms after the new one had begun.

**The cause.** The answer to a farewell went on the first connection, and overtook what the subflows had yet to send again.

**The fix.** A farewell resets the subflows, as a handover does. On real processes it then happened in 0 of 355. To end the whole lease would also reset the first connection, and could lose the answer.

**The test.** `TestAFarewellTakesBackWhatSubflowsHold`.
