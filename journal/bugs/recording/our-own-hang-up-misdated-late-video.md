# Our own hang-up misdated late video

**Found by:** an independent test of recording.

**How it showed.** An RTSP server fell 3 s behind for every client. Once the agent had replaced its connection, all was dated 3 s late, and a clip had 90 frames twice.

**Cause.** A connection was dated by its own arrivals alone.

**Fix.** At a changeover the two are compared, by their reports or by timestamps that carry on. The new one inherits a backlog that is about what the old one had. A larger one is not believed, since a clock that stood still would look the same.

**Tests.** `TestABacklogThatIsUpstreamOutlivesAChangeover`, `TestAConnectionThatIsKnownToBeBehindIsDatedSo`.

**Cost.** A server that begins with its cached keyframe sends some frames on both connections. Those are two takes, with true times.

**An independent test of the fix** had a camera that stamps by counting, and pauses. It looked late, and every later connection inherited that. Its reports show that it was on time, so they are asked first (`TestAConnectionThatItsReportsShowToBeOnTimeLeavesNoBacklog`). Making a hole of the pause at the next report was tried, and undone: a restreamer's reports jump in just that way for a stall before it, which then gave a false hole and two takes (`TestAStallBeforeARestreamerIsNoHole`). [A later fix](a-pause-that-timestamps-leave-out.md) tells the two apart.
