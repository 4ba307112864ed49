# Live frames had an earlier flight's position

**Found by** a review, beside the same fault in stills. The last posted values stayed in every keyframe, so a guest saw where the camera had been before their span.

**Cause.** Telemetry is inside the frame, which is the same for all viewers, and was repeated however old it was.

**Fix.** A publisher no longer repeats stale values. A keyframe then has only their age, and a viewer that has values of that age keeps them, marked stale. Values that are stale as they come, from a source that lags, are sent once. Cutting them out for each viewer at the relay was rejected: they span packets that are forwarded before the frame is whole, and parity would give them back.

**Test.** `TestStaleValuesStayWithAViewerThatHadThemAndReachNoOther`, `TestValuesThatAreStaleAsTheyComeAreSent`. `TestTelemetryOfAnyLengthComesWithItsFrame` sent values of up to 17 minutes' age to a new viewer, which is the fault; it sends the same lengths and ages, after a frame with other values.

**Cost.** A viewer that joins, or changes relays, while the values are stale has none, and a viewer of the last release loses them at the next keyframe. A new viewer can still get values from up to 2.5 s before it joined. Agents and gateways need the upgrade.
