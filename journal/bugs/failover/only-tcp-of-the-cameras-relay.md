# Only TCP of the camera's relay was cut

Found by a tester.

**How it showed.** On real processes, all TCP to or from the camera's relay was dropped, and its UDP lived on. Viewers on a WebSocket were dark for 2.7 to 4.8 s, where a failover has 3 s.
Those on UDP froze for 0.3 to 0.7 s as the camera moved. With everything cut it took 1.2 s.

**The cause.** The waits of [a plea](a-camera-that-nobody-could-pull.md) add up. The viewer fails over to a relay that cannot dial a pull. That relay pleads, but the camera goes only when all who still watch it on UDP are known to hear their standby.
That takes a Ping, and then the next one a second later, so the slowest of them needs up to 2 s. A keyframe follows.

**The fix.** With each plea of the first two seconds, the relay calls the roll of those standbys, and they say it back (`relay/plea.go`). An answer shows that the viewer hears that relay, and is counted in the next plea, 0.2 s later.
Counting a Ping from before the camera went missing would have been as quick, but shows nothing about a cut that has come since.

**The test.** `TestAWebSocketIsBackInTimeWhenOnlyTCPOfTheCamerasRelayIsCut` fails without it on 15 seeds of 20, at up to 3.3 s. With it all take 2.5 s.
On real processes all eight failovers of a WebSocket were within 3 s, where six had not been. Of 37 scenarios with faults, none has another report.

**What it cost.** A new message, sent up to ten times to each standby of a camera that is pleaded for. An older viewer ignores it, and is counted by its Pings, as late as before.
The camera goes up to a second sooner, so a cut that spreads to its viewers in that second now finds it gone. Viewers on UDP still freeze for 0.4 to 0.7 s as it moves.

**Cuts that repeat.** A tester cut TCP of whichever relay had the camera for 8 s, every 18 s. The WebSocket was dark for 2.5, 2.4, 2.4 and 4.5 s, and then for the whole cut. It was so before this fix too.
The publisher ignored pleas for 5 s after a move that was pleaded for, and for twice as long each time, up to 5 minutes (`publisher/plea.go`). That keeps a camera from going to and fro.
But a move that has left somebody behind is followed by pleas at once. So the rest is now forgotten after 10 s without one, and `TestAWebSocketIsBackInTimeWhenTCPOfTheCamerasRelayIsCutAgainAndAgain` passes. The cost is that a fault which comes every 11 s moves the camera each time. Cuts that are closer still meet the rest.
