# What fails when the drills have only three cores

Found by an audit of the tests: the drills were given twelve cores after failures that nobody traced.

They ran five times on three cores, with the race detector, on a host that was otherwise full.

| Drill | Result |
|---|---|
| A browser joins, hops and outlives a cut, beside three more browsers | Passed five times, with every promise judged |
| Three zones are lost in turn | Failed once. In four runs bystanders' freezes were left unjudged, each beside a measured stall |

The failure was `the isolate of eu/c hit nobody`. Six relays and 27 clients had collapsed for want of CPU, and at 20 s no viewer had a picture. No run had a wrong or late frame, or two feeds.

The first freezes of each run came within 0.6 s of a zone's return, when two relays start or wake, and clients dial them for standbys. So three cores are too few for that burst under the race detector. The collapse itself is the known issue of a relay that loses most of its CPU.

The browser drill's old failure did not come back, and its cause is still not known.
