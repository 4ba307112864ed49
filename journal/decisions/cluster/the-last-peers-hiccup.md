# The last peer's hiccup

**The problem.** In two runs of four on real processes, clients left a sound relay 5 s after another of the three had been cut off, and that relay was called flapping after only two outages.

The cuts in those runs last for 5 s, so this was the moment of healing. The healed relay tells its standbys at once that it is in touch, and so is a refuge. The others can take a second to dial it again.
In that second a relay hears only one peer. If that one was silent for 180 ms, the relay took itself for cut off, and its cameras had somewhere to flee to.

One more real run, with every such decision logged, did not show it. In `sim`, a pause of 300 ms of the third relay, 0.3 or 0.5 s after the healing, drives two cameras from the sound one. We take it that the host did the same to the real runs, but that is not proved.

| Option | |
|---|---|
| Never conclude a cut from one peer's silence, as in a cluster of two | A relay that is cut off while another is down would keep its cameras from everybody else |
| Count the healed peer's own Pings as contact | A cut that is only outward lets those in, and would be noticed up to 0.9 s later |
| **Wait 500 ms for a lone peer, and count no outage for it** | Built. Two peers that fall silent together still prove a cut in 180 ms |

At first that held also for a relay whose own cut was healing, one session at a time. Its relapses were then noticed late, and not counted toward flapping. For 2 s after its own cut, a relay now goes on as before.

**What it costs.** A relay that is cut off while all but one of its peers are down notices 320 ms later. It is not called flapping for such cuts.
A lone peer's pause of over 500 ms still passes for a cut.
