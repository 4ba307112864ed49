# What random faults found

`steadycast search --cluster` makes a minute of 24 viewers on four to six small relays, with faults of every kind a few seconds
apart, two of them often at once. A run takes under a second. The cluster's own promises held on `relay-faults.yaml` the first time
that it ran; 52 of the first 60 random schedules broke some promise.

## What it found

| what happened | what changed |
|---|---|
| A picture came back on a layer that it had only just reached, when only the camera's relay had failed. | The feed keeps its own proven layer (`feed/restart.go`). |
| A relay that read Pings 340 ms late dated every frame 340 ms too old, and newcomers saw nothing. | The clock is read as of the Ping's arrival. |
| The same lag, just after a join, became a round trip of 480 ms. | A report that waited to be read is not timed. |
| Unread reports looked like a collapsed link. | When all viewers fall silent at once, the relay blames itself. |
| A viewer stayed on a relay that had no video, because it was still being sent padding. | Padding is not video. |
| A relay that could hear the cluster, but not be heard, kept a camera that it had no room to serve. | Pullers say that nothing is coming, and the camera is sent to its standby. |
| Our first test for being cut off was a roll call on the bus. With the bus down, it sent cameras away for nothing. | The relay dials its peers instead (`relay/eviction.go`). |
| With the bus down, a relay that had restarted was never asked for a camera. | Those believed gone are asked last, not never. |
| A draining relay closed a standby as its viewer was failing over to it. | Standbys stay until their clients have others. |
| A relay waking from a pause answered dozens of old Pings, and froze a 410 kbps viewer that had left it. | Old Pings get no answer. |
| A relay crashed on a layer that was live but not yet measured. | One seed in 500 showed it. |

Several are now in `scenarios/regressions/`.

## Keyframes and stalls

A keyframe caught by a 120 ms stall, on a link that only just fits its layer, is on time by the true clock but late by our bound
on it. Three things helped. The count is of `base_flows` violations over seeds 1-18, with a stall every second for 20 s:

| | before | after |
|---|---|---|
| ignore a NACK that crossed with its packet (`stalled-keyframe.yaml`) | 12 | 10 |
| skip a stall's backlog to a keyframe that waits behind it (the same) | 10 | 0 |
| bring forward a periodic keyframe that is nearly due (20 viewers, all on tight links of 40-60 ms) | 51 | 10 |

The last suited only stalls about a second apart. It and the skip have since given way to [one rule](late-frames.md).

## Where it stands

Seeds 1-500 at 058e2b8, counting the schedules in which a promise broke. The second column is the same schedules with the viewers'
and cameras' random loss and address changes taken out, which leaves what faults alone do.

| | as generated | faults alone |
|---|---|---|
| `decodable`, `fresh`, `one_feed` | 0 | 0 |
| `safe_restart` | 2 | 1 |
| `failover` | 156 | 81 |
| ... not on target 10 s after the fault | 55 | 57 |
| ... no lasting picture in 3 s | 19 | 11 |
| ... a freeze during a drain, or a fault off the path | 72 | 10 |
| ... no keyframe after a very short fault | 10 | 3 |
| any promise | 275 | 114 |

`failover` is split by each schedule's first example. **The aim was none, and this misses it.** In the cases that we read:

- Those slow to their target were hit before or during their first climb.
- Over 3 s took two or three faults within seconds, most often a one-way cut from the cluster and a small relay that was full.
- A drain freezes a viewer for about a second if the relay taking it over fails within 40 ms of the handover.
- A join or hop takes over 2 s when its relay fails in the middle of it.
- An address change freezes the picture for over 200 ms from about 40 ms one way, since the new address must first answer a challenge.
  That, and loss, is most of the difference between the columns.

The test suite runs the first 24 seeds, and holds them to the first row only.
