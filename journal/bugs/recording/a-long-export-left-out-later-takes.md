# A long export left out later takes

**Found by** an independent test of the operator's tools.

**How it showed.** `recording clip` of over 20,000 pieces, in which two takes overlapped, left out a later flight and exited with 0. `244ad1e0` has it.

**Cause.** A refusal names the takes among the first 20,000 pieces, and the command followed only those.

**Fix.** It saves one page of the list at a time, so each page's takes are asked for. That needs no new field in the refusal, which older relays would lack. A file now ends where a page does.

**Test.** `TestAClipGoesOnPastTheTakesOfOnePage`.
