# Only TCP of the camera's relay is cut (open)

Found by a tester.

**How it showed.** On real processes, all TCP to or from the camera's relay was dropped, and its UDP lived on. Viewers on a WebSocket were dark for 2.7 to 4.8 s, where a failover has 3 s.
Those on UDP froze for 0.3 to 0.7 s as the camera moved. With everything cut it took 1.2 s.

**The cause.** The waits of [a plea](a-camera-that-nobody-could-pull.md) add up. The viewer fails over to a relay that cannot dial a pull. That relay pleads, but the camera goes only when all who still watch it on UDP are known to hear their standby.
That takes a Ping, and then the next one a second later, so the slowest of them needs up to 2 s. A keyframe follows.

**The test.** `TestAWebSocketIsBackInTimeWhenOnlyTCPOfTheCamerasRelayIsCut`.
