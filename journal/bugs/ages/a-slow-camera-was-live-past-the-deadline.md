# A slow camera was LIVE past the deadline

**Found by** a reading of the known limits. At one frame a second the badge said LIVE, "proved to be under 400 ms from capture", over a picture that was 1.3 s old. So it did for a quick camera that had skipped six times running.

**Cause.** A slow camera was allowed its own interval, since its picture is the newest that exists. That is a reason to keep it in colour, and none to call it under 400 ms.

**Fix.** The allowance is gone from the badge, and stays for the colour. Such a picture is NEAR LIVE, steadily, as a far one is.

**Test.** `TestASlowCameraIsLiveOnlyIfEachFrameKeepsTheDeadlineUntilTheNext`. Six tests had pinned or awaited the old badge. Those in virtual time now hold it to the deadline, and the two in a browser accept NEAR LIVE.

**Cost.** A camera of under about three frames a second is never green, and its `state.timely` is false.
