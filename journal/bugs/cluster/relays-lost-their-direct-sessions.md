# Late relays lost their direct sessions

An independent test found it, on the rig of [the robbed relay](a-robbed-relay-shut-itself.md). With 35% of its time taken, one relay gave up 127 of its 157 direct sessions within 3 s.

## The causes

1. The outbox dropped whatever was written 30 ms after it was decided. That is right for video, but one late batch lost the same segments of the mesh for every peer.
2. A large mesh repeated two segments for each timeout. After eight such rounds it took the age of a repeated segment for the round trip, which on loopback came to 2.2 s. One lost window could so end a session.

## The fixes

- Sessions between relays that carry no video are written however late. Pulls are still dropped. `TestRelaysWriteToEachOtherHoweverLateUnlessItIsVideo` shows it.
- In a large mesh, an acknowledgement that shows the next gap has it repaired at once, and the timeout is at most 0.6 s. `TestALargeMeshRepairsLostWindowsInTime` shows it.

Either alone kept all 157 sessions at 40%, in one run each.

## What it costs

A batch with both kinds of session takes one more system call at each change between them. After a pause, a peer may get Pings and Pongs that are as old as the pause, as it could from the network.
