# An influx of failovers

## The problem

With three relays at 60 to 70% load, the loss of one froze about half of the other two's viewers, and often nearly all. The survivors are asked for 100 to 110%, and can carry everybody on the base layer at 62 to 80%.
A line of each loop's state every 100 ms showed two waves.

1. **At the failover.** Sixty feeds started within 0.1 s, each from a recent keyframe, while the lost relay's cameras arrived with all their layers. A loop sent three times its usual packets, and was 170 ms late after 0.4 s. It took the last layer only after 0.8 s.
   Its viewers then left their calm, and tripled their reports, which kept it late for seconds.
2. **From 6 to 11 s.** The loop had caught up and gave layers back, just as two thirds of all clients dialled new standbys.

## What was tried

`make test-peak LOAD=0.7 FAULTS=kill`, five rigs at a time on a virtual machine of 32 cores with nothing else on it. Each entry is one run's bystanders who froze, of about 205. The loads were 55 to 85%.
That machine's speed drifted by more than any change here gains, so only the rows of one set can be compared, and only those of the second set ran side by side.

| Set | | Runs | Median |
|---|---|---|--:|
| 1 | Before | 99, 93, 67, 134, 116; 200, 199, 57, 199, 203; 7, 2, 24, 2, 1 | 93 |
| | From a forecast of 90%: all layers at once, and newcomers wait as suspended viewers | 92, 198, 122, 201, 203; 221, 62, 16, 60, 4; 13, 52, 206, 195, 102 | 102 |
| 2 | Before | 108, 89, 160, 117, 6, 40, 91, 99, 5, 61 | 90 |
| | From a forecast of 75%: all layers at once, and held for 13 s | 196, 9, 33, 5, 145, 125, 110, 22, 6, 106 | 70 |
| | That, and newcomers start camera by camera over 0.8 s | 208, 15, 0, 0, 27, 91, 26, 39, 4, 6 | 21 |
| 3 | **From a forecast of 80%: camera by camera, and all layers at the first period that is 50 ms late** | 95, 2, 0, 0, 1; 0, 0, 1, 38, 2 | 1 |
| | The same, while the host took 10 to 17% of the cores. The rig judged none | 161, 159, 203, 170, 147 | |

At `LOAD=0.5` the last passed five kills of five, and three pauses of five. In the other two, 3 and 7 bystanders froze, all of whom watched a camera on the lost relay. That machine had no firewall program for a cut.

## What failed, and wrong guesses

- **Suspending the newcomers** saved nothing in the first period, since their feeds are made all the same. It also made them wait for seconds. A forecast of 90% missed half of the loops that needed it.
- **Lowering layers by the forecast alone** breaks `TestNobodyElseNoticesAZoneLostAtPeak`. A full loop's turns grow cheaper, so relays that are just over half busy do carry everybody. Lowering a wary loop that is saturated but not late breaks it too.
- **We expected the layers to gain most.** Two thirds of this fleet's viewers are on the base layer already, and two fifths of a loop's time is the kernel's sending, which goes by frames and not by their size.

## What it costs

- On a relay that is over about half busy, a failover of many viewers takes 0.4 s longer on average, and up to 0.8 s.
- A loop that was late once keeps everybody on the base layer for 13 s, unless it falls under 60%. So the rig fails those runs for their layers.

## What is left

A survivor that is 70 to 80% busy on the base layer still tips over after any stall of 200 ms. Three of the traced stalls came with the first standbys' handshakes, with 500 to 700 page faults in one period, and one with a collection.
Cameras that have moved send all their layers for 3 s, which is two thirds of a lowered survivor's incoming packets. That was not changed.
