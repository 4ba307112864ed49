# A relay whose machine changed its address took no camera again

Found by a tester.

**How it showed.** With no `--advertise`, the machine got or changed its address after the relay's start. The relay said that it was ready, and no camera could connect until it was restarted.

**The cause.** The machine's addresses were listed once, at the start, and every answer named those.

**The fix.** They are listed again when an offer comes, at most once a second (`transport/candidates.go`). In the tester's two cases the viewer then had all 898 frames.

**The test.** `TestAnswersFollowTheMachinesAddress`.

**The cost.** One offer a second waits for the kernel's list of addresses, off the loop. It was not measured.
