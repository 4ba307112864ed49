# One camera's upload froze another's picture

**Found by:** an independent test of recording.

**How it showed.** At a gateway behind 8 Mbps, the backlog of a pilot who had gone froze a watched pilot for 29 s of 40.

**Cause.** Each upload gave way only to its own camera's picture, and with none it went at 20 Mbps.

**Fix.** A gateway has one pacer, which takes the least room that any of its pictures reports.

**Tests.** `TestAFleetsUploadsGiveWayToEveryCamerasPicture` holds that rule. No test runs two cameras over a real queue.

**Cost.** A gateway's uploads share 20 Mbps where no picture is live, however many cameras it has.
