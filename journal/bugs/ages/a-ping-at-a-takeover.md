# A Ping at a takeover let time go back

Found by an independent review of the design.

**How it showed.** A slower publisher took a name over, and a viewer's Ping was handled before the feed next advanced. The feed sent a keyframe from 193 ms before its last frame.

**The cause.** The stream was started again in two places, and only one kept `begunAt`.

**The fix.** Both call `followTimeline`.

**The test.** `TestTimeDoesNotGoBackWhenAPingIsTheFirstToMeetATakeover`.
