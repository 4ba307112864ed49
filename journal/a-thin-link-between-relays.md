# A thin link between two relays (open)

Found by a tester.

**How it showed.** On real processes, the way into the relays that pulled a camera fell to 2.5 Mbps: twice its middle layer, and eight times its base. Their viewers had clean links.
One was dark for 7 to 13 s, and then went between the top two layers for up to a minute, with a freeze each time, until it came to the camera's own relay. In simulation, where that relay is full, they stay dark on 20 seeds of 20.

**The cause.** A pull has no congestion control. A relay asks for every layer that one of its viewers wants (`relay/demand.go`), and all of them are sent. A viewer's layer is chosen by its own link, which has room for the top one.
That layer then makes every layer on the pull late or broken.

**The test.** `thin-backbone`.
