# A piece that followed a stall did not play by itself

**Found by:** a review of what the guides admit.

**How it showed.** After 4 s of silence the piece was finished, so that it could be uploaded. A source that then went on between keyframes began one with no keyframe, which no player opens.

**Cause.** The recorder could not tell a stall from the end of a flight.

**Fix.** A unit says whether its connection has ended. Until it has, a piece that later frames may be built on stays open for 46 s, which is what a usual piece has room for. A layer that the agent encodes for the recording gets a keyframe after any silence.

Three other ways were weighed, and not built. Waiting for as long as the connection lasts keeps the last seconds before an accident out of the store for ten minutes. Uploading a short twin of the open piece, or repeating the frames since the last keyframe in the next one, would mend any stall; but a relay of the last version, and anyone who joins pieces by hand, would then have frames twice.

There is no fourth way. The frames before the stall must be in a finished piece, to reach the store, and a finished piece never changes. Those after it are built on them. So either they are in two files, or the second file does not play alone. No frame or time is wrong as it is, so it stays.

**Tests.** `TestAPieceThatFollowsAStallPlaysByItself`, `TestASilentSourcesLastPieceIsFinishedSoThatItCanBeUploaded`. `TestAPieceThatFollowsAStallOfAMinutePlaysByItself` is expected to fail.

**Cost.** When a link dies in silence, its last piece reaches the store 42 s later than it did. After a longer stall a piece still plays only in a clip, which has every frame.
