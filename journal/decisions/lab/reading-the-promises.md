# Where the promises left room

A checker needs a yes or a no where a sentence allows two readings. The rule was to take the one that asks more of the system, unless that would blame it for chance.
[docs/promises.md](../../../docs/reference/promises.md) states the outcome. These are the reasons. The readings of a stall and of a bystander have since been [made stricter](a-stricter-checker.md).

**What is a fall in capacity on a trace?** Two seconds after each fall are not counted, and a trace's rate changes every second. Both readings, on one record of `field-vans` (seed 4):

| Group | Left out if every dip counts | If only dips that move a layer do |
|---|---|---|
| tmobile | 80% | 18% |
| att | 79% | 25% |
| verizon | 79% | 35% |
| umts | 82% | 41% |
| att16 | 82% | 49% |
| evdo | 93% | 75% |
| Viewers with 60 s counted | 34 of 90 | 89 of 90 |

The first hides the worst viewers altogether: no EV-DO viewer would be ranked. A dip from 20 to 15 Mbps needs no grace, so the second was taken. The same holds for a neighbour's join.

**What is "a picture within 2 s" of a fall?** Frames already on their way would satisfy it whatever the system did. So a freeze that a step down brings on must be over 2 s after the step.
On a trace some fall is always 2 s old, and every short freeze would break that rule by luck. There it holds only for a fall that no frame got past.
Since video must flow whenever it can, no other freeze may hold more than 2 s of feasible time either.

**Do changes at a hop count?** Nothing exempts them, and the link has not changed. The first relay restarted every hop on base, and broke `steady` 126 times among ten viewers of `changing-links`.
It now carries the layer across. Only a change that the other camera's uplink forces is forgiven.

**Is 1% frozen a share of steady time?** No: it also covers TCP in the same queue, which is never steady. It is a share of the time that has loss or cross traffic.
A short spell of cross traffic therefore allows almost no freezing, and cannot borrow from calm time around it.

**Which layer "fits" under on/off traffic?** It may mean the one that gets through, or the one that is required. The link is called unsteady only if both change, which keeps the most time under judgement.

**TCP on a shared queue.** Each flow is one more party to the max-min division. Giving 400 viewers together 1/(n+1) of the link would have excused far more.

**A pause too short to lose a frame.** A keyframe is owed after a fault *stops* the picture. At first none was asked for if the very next frame followed on the same session, since it would only add delay.
That was kinder than the words, and an independent review said so. Since 8c180c6 any freeze that a fault caused was to end in a keyframe.
A relay was built that met this (656bd38), but it cannot tell a 200 ms pause from a stall as long, in which waiting for a keyframe breaks `base_flows`. So for a time (da724e1) the rule was the words and no more: a keyframe within 3 s of the fault, and a second unfrozen after it.
The stricter rule is back. Each scenario with a pause or a cut meets it on its own seed, and the reports of 500 random schedules list one breach, in seed 254. The figures for `v0.1.0` were judged by the kinder one.

**A stall "within the gap".** The gap reaches the viewer one path delay after the stall. Clipping the stall to the gap would take that delay off the allowance, so it is clipped to the capture of the last frame before.

**Who froze a bystander?** A record shows no causes. On a lossy link some viewer freezes during every fault by chance, so there such freezes count only toward the 1%.
On a lossless link, steady or not, there is no other suspect, and the freeze breaks `failover` as well as `base_flows`.

**Other loopholes that the review found** (8c180c6; `lab/check/loopholes_test.go` has a run for each that used to pass). Killing a relay that a cut had already left dry restarted the failover's clock.
The target after a failover was the one that had held for 30 s, so base would do for a fault early in a watch. And a session that had been left could take over again.
