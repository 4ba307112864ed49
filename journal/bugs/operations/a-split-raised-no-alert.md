# A cluster that was split in two raised no alert

**Found by** an independent test of the operator's tools. Four relays were cut into pairs, and none was isolated.

**Cause.** No metric counted the members that are not heard.

**Fix.** `steadycast_silent_members` does, and `MemberSilent` fires after two minutes.

**Tests.** `TestTheListOfViewersNamesARelayThatItLacks`.
