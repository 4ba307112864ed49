# A rolling restart without NATS gave a name back to the earlier publisher

Found by the outside check, on real processes.

**How it showed.** Six names each had a Go publisher and a later stock encoder. With NATS down, after every relay had been restarted, two or three showed the earlier, for good.

**The cause.** The Go publisher brought word of the encoder to its new relay, which knew the encoder again and gave it a new run. It then judged the rivals before that run was among them, so the encoder yielded.

**The fix.** The new run is among them at once (`relay/keepsake.go`).

**The test.** `TestAKeepsakeDoesNotGiveTheNameBackToTheEarlierPublisherThatBringsIt` fails without it.

**The cost.** None.
