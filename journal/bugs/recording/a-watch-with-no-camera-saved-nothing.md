# `watch --save` with no camera saved nothing, and exited with 0

**Found by** an independent test of the clients, as `steadycast watch "$CAM" --save flight.mkv --for 10m` with `CAM` unset. A negative `--for` ran until it was stopped.

**Cause.** With no name it went to its list of cameras before it looked at any flag.

**Fix.** Both are bad input. **Test.** `TestAWatchThatCannotDoWhatItsFlagsSayIsBadInput`. It costs nothing.
