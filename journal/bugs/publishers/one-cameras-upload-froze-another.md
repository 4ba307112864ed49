# One camera's upload froze another's picture

**Found by:** an independent test of recording.

**How it showed.** At a gateway behind 8 Mbps, the backlog of a pilot who had gone froze a watched pilot for 29 s of 40.

**Cause.** Each upload gave way only to its own camera's picture, and with none it went at 20 Mbps.

**Fix.** While any of a gateway's pictures is live, its uploads have one pacer, which takes the least room that any of its pictures reports.

**Tests.** `TestAFleetsUploadsGiveWayToEveryCamerasPicture` and `TestAFleetsUploadsShareOnePaceOnlyWhileAPictureIsLive` hold those rules. No test runs two cameras over a real queue.

**Cost.** A busy gateway's uploads take minutes to grow past 20 Mbps in all, each time that a picture begins. The first fix shared the pacer always, which held an unwatched gateway to 20 Mbps for good.
