# A dead camera in focus kept a wall's small pictures paused

**Found by** an independent test of the clients.

**How it showed.** On 450 kbps, two pictures of four were paused. The main camera stopped and the link grew wide, and 40 s later they were still paused "to leave room" for it.

**Cause.** They came back only when the main picture moved and had room to spare. [An earlier fix](a-dead-camera-paused-a-plain-wall.md) covered only plain WHEP.

**Fix** (`thrift.js`). They also come back when the main picture is refused, or is stopped for a reason that room would not mend. An outage and a camera's failover do not count.
The same mistake kept them paused beside a picture that distance or a link between relays holds on the base layer. And a camera in a region that is too far away paused them all, on any link.

**Tests.** Six rows of `web/test/thrift.test.js`.

**Cost.** On a thin link the main picture, when it is back, must win its room again.
