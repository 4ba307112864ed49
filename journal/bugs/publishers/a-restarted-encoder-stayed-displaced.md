# A restarted stock encoder stayed displaced

**Found by** a test of mementos, which was kept as a known issue. An encoder was stopped while its relay was down, and started again before that relay heard NATS. It was taken for its old self, and did not take the name.

**Cause.** The relay went by its memento, and nothing undid that when a peer's newer word came.

**Fix.** A source that was known only by its looks is judged new once word comes that the encoder had left by itself before the source began. A peer gives that word when it hears of the mistake, before its own record is replaced.

**Test.** `TestAnEncoderThatIsStartedBeforeItsRelayHearsTheBusIsNew`.

**What is left.** A twin that begins behind a total cut shows its relay just what an encoder that has moved there does. Both publishers are still shown in a split that only viewers cross. Viewers would have to carry sealed word over a third session, which was not built.
