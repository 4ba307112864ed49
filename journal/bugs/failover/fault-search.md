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
| Our first test for being cut off was a roll call on the bus. With the bus down, it sent cameras away for nothing. | The relay [pings its neighbours](../../decisions/failover/cut-off.md) instead. |
| With the bus down, a relay that had restarted was never asked for a camera. | Those believed gone are asked last, not never. |
| A draining relay closed a standby as its viewer was failing over to it. | Standbys stay until their clients have others. |
| A relay waking from a pause answered dozens of old Pings, and froze a 410 kbps viewer that had left it. | Old Pings get no answer. |
| A relay crashed on a layer that was live but not yet measured. | One seed in 500 showed it. |
| The keyframe that ended a freeze was sometimes on a layer not yet proven, since the relay cannot know what was lost on the way. | The viewer refuses it (`viewer/proof.go`). On `field-vans.yaml` the worst 1% went from 89.7% to 89.4% over 16 seeds, which is within the noise. |
| A relay that read reports late also repaired late, so each loss was a freeze. | It sends parity meanwhile: 1,162 freezes became 15. |
| The next relay learned a path's losses from a freeze of its own. | The proof carries them, and the first keyframe has parity. |
| A viewer hit during a climb began it again, and had no time left. | The proof carries the climb: 68 schedules slow to their target became 52. |
| The next relay took one unlucky trial, or a suspected crowd, for a fact. | A viewer on the base layer asks again soon after a move, and suspicions are not carried. |
| A draining relay sent newcomers to the camera's first choice, which had just been dead. | It sends them where the camera is going, and so does any relay that pulls it. |
| It sent a camera to a standby that had restarted, and [held none of its frames](../../decisions/publishers/one-track-many-writers.md). | The standby must be pulling the camera. |
| A viewer that had just been handed over was given a Route from an earlier cut, and fled. | A Route is withdrawn when nobody keeps it true. |
| A pledge rested on a standby that was about to exit. | A relay that drains honours old pledges, and asks for no new ones. |
| On a thin link a repair was counted on, which came just too late. | The plan for parity allows for two packets' time on the link. |
| A report from a viewer's old address, read late, was taken for [another move](../../decisions/layers/new-address.md). | That address is remembered. |
| Parity began when reports were late, and [the viewer had kept nothing](../../decisions/layers/repair-or-parity.md) to use it with. | A loss wakes its decoder. |
| A first climb was never carried to the next relay after all: a capacity not yet measured was taken for too small. | It is carried. |
| A layer presumed in a suspected crowd was bid for, at twice the link's rate, by a viewer now alone. | Only what was proved is carried, and it counts as proved. |
| A viewer that had moved lost its last bid by chance, about one time in thirty, and then needed two more. | A no now takes two standard errors, not one. For all viewers that broke `crowds/small.yaml`, so it is only for those. |
| The frame after a failover's keyframe was lost, and its repair ended a second freeze. Only a keyframe may. | The viewer asks for one, until the picture has lasted a second. Holding the first keyframe would have hidden the gap, but added 33 ms to every freeze. |

Several are now in `scenarios/regressions/`.

## Keyframes and stalls

A keyframe caught by a 120 ms stall, on a link that only just fits its layer, is on time by the true clock but late by our bound
on it. Three things helped. The count is of `base_flows` violations over seeds 1-18, with a stall every second for 20 s:

| | before | after |
|---|---|---|
| ignore a NACK that crossed with its packet (`stalled-keyframe.yaml`) | 12 | 10 |
| skip a stall's backlog to a keyframe that waits behind it (the same) | 10 | 0 |
| bring forward a periodic keyframe that is nearly due (20 viewers, all on tight links of 40-60 ms) | 51 | 10 |

The last suited only stalls about a second apart. It and the skip have since given way to [one rule](../../decisions/ages/late-frames.md).

## Where it stands

`steadycast search --cluster --seeds 1-500`, counting the schedules in which a promise broke. The generator is as hard as it was.
The last column counts only viewers with no random loss on their link or their camera's, and no change of address.

| | at first | `59e7cb6` | `58a195c` | of them, on clean links |
|---|--:|--:|--:|--:|
| `decodable`, `fresh`, `one_feed` | 0 | 0 | 0 | 0 |
| `safe_restart` | 3 | 0 | 0 | 0 |
| `steady` | | 1 | 1 | 0 |
| `keyframe_budget` | 49 | 19 | 11 | 3 |
| `right_layer` | 139 | 34 | 26 | 6 |
| `failover` | 158 | 72 | 60 | 31 |
| `base_flows` | 205 | 74 | 57 | 12 |
| any promise | 276 | 132 | 106 | 41 |

Other parts changed between those commits too, and builds that differ little differ by five to ten schedules.

**The aim was none, and this misses it.** Nothing below is taken out of those counts. A schedule may be in several rows.

| what is left | schedules | could it be avoided? |
|---|--:|---|
| A freeze at a change of address. | 36 | [In part](../../decisions/layers/new-address.md). The checker blames it on any fault going on, so this is 8 of the 11 under `keyframe_budget`, and most freezes "off the path" or "during a drain". |
| Not on its target 10 s after a fault. | 35 | Mostly, yes. Nearly all were hit before their first climb ended. Eight have a link of 600 to 700 kbps, which the next layer only just fits. Ten more had a relay reading reports late in that time, and such a relay holds no trial. A bid that failed by chance, or a second move, did most of the rest. |
| Frozen over 1% of the time on a lossy link, most often a long or tight one. | 18 | In part. Parity needs room, and has to learn of the loss first; a run is a minute, so one freeze can be enough. |
| A join or hop took over 2 s. | 15 | In part. In most that we read, its relay failed during the handshake or before there was a standby, and a second handshake follows the first. |
| A freeze from a fault off the path. | 3 | Yes, [at a price](../../decisions/failover/lease.md): in the two that we read, the standby fails while the relay reads reports late. |
| No lasting picture in 3 s. | 2 | Probably. In both the viewer hopped meanwhile, and met a second fault. |

At `4c8ce28` the same 500 have 85 with a broken promise. [Two cures for a change of address](../../decisions/layers/new-address.md#during-a-drain) took that from 95. Sorted by the first that fits:
28 miss their target after a fault, 13 have a slow join or hop, 26 freeze a viewer who changes address, 20 one on a lossy link, and 7 some other. A schedule may have several.

Two changes would have cured some, and were not kept. The first pair of figures is of one build, with and without; the second is of builds minutes apart.

| | schedules | why not |
|---|--:|---|
| Holding [the frame in hand](../../decisions/ages/playout-delay-in-the-go-viewer.md) to 386 ms, not 365 | 117 to 111 | On a real machine a timer 10 ms late would lose that frame, and all until a keyframe. |
| Bidding once more for the best layer after a narrow no | 117 to 105 | On `crowds/small.yaml` a form of it took `right_layer` from 1 violation to 8. Kept for those who had moved, it put no more of them on their target. |

Two cases cannot be avoided by any system that keeps the other promises:

- **A change of address on a long path.** Video may not go to an address that has not answered. From the change to the first new
  frame is four one-way trips, and the frames lost meanwhile are too old to show. From 50 ms one way that alone is 200 ms. A
  buffer can hide only what the 400 ms leave over after the trip and a keyframe. A second change before the proof starts it again.
- **A drain whose taker fails at the handover.** The old relay must stop before the new one starts, or there are two feeds. It cannot
  know of a failure in the last one-way trip before that, and the viewer must then see the silence before it may go elsewhere.

We have not counted how many of the rows' cases are just these two.

## Under the new policy

On the same 500 schedules the first policy had come to 91 with a broken promise, and `internal/bwe` began at 105. It is now at 72 (14%), and none has a wrong answer. **The aim was 25, and this misses it.**
Builds that differ little differ by about five.

| what happened | schedules | what changed |
|---|--:|---|
| A crowd's ramp overran a lone viewer's thin link, because reports were late. | 28 | [The ramp ends without them](../layers/a-relay-that-lags.md#under-the-new-policy). |
| A path's first loss came while reports were read late, so neither repair nor parity was there. | 13 | Such a path [is protected](../../decisions/layers/repair-or-parity.md) as a long one is. That took 82 schedules to 72. |
| A link within a few percent of an edge stayed a layer low. | 11 | In part, a lone viewer had been taken for one of a crowd. In part, 2 ms of jitter passed for batches, and so for a rough link that needs 4.5% more room. Batches no longer count: of 320 such viewers, 4 break `right_layer` where 25 did, and the survey's wireless links are no worse. |
| One frame, ten seconds old, was the last that a relay had of the base layer. It took the camera for that late, and sent nothing for 11 s. | 1 | A frame that has waited out a silence says nothing of the usual age. |

Three more showed in the pinned scenarios. A search whose clusters had stopped growing went on for ever, and held up the climb that it had earned; it now ends after 4 s. A lump of jitter early in a cluster marked the link as one with
a queue for good, so a policer was not searched for (`jitter-behind-a-policer.yaml`, 3 seeds of 48, and now none). And a viewer with too little time to take part in a ramp was still held to its layer as a suspect (`last-seats.yaml`, 3 seeds of 48, and now 1).

What is left, with a seed of `search --cluster` for each. A schedule may be in several rows.

| class | schedules | example | why it is left |
|---|--:|--:|---|
| A freeze at a change of address. | 35 | 208 | Most last 200 to 250 ms, at 45 ms one way or more: four trips, and a keyframe's time on the link. Seven have a second change before the first is over. |
| A join or hop took over 2 s. | 12 | 186 | In most, a relay failed during the handshake, and a second follows the first. |
| A loss while reports are read late. | 7 | 90 | We did not trace these again. Parity takes a moment to begin, and needs room. |
| Frozen over 1% of the time on a lossy link. | 7 | 259 | Most of the links only just fit a layer, so there is little room for parity. |
| A drain's taker fails at the handover. | 5 | 463 | As above. The checker counts the taker as off the path until it has sent something. |
| Not on its target 10 s after a fault. | 2 | 280 | Both links are within 1% of the edge. |
| No lasting picture in 3 s. | 2 | 159 | A second fault met the first. |
| The standby fails while the relay reads reports late. | 1 | 482 | [The lease is short then](../../decisions/failover/lease.md). |
| A freeze or a demotion under a stall. | 2 | 140 | Not traced. |

**What did not help.** Two frames in hand, and not one, took 92 schedules to 84 and the frozen share from 2.50% to 2.24%, for 33 ms more delay on every link. We had expected it to end most freezes at a change of address. But on a long path the
last frame is already held to its deadline. A camera that follows a relay with over twice as many of its viewers, and not only one with all of them, took 70 to 73.

In the survey's `faults`, seeds 1-20, 22 of 280 cases break a promise, where 29 did under the first policy. Most are far viewers on lossy links.

**Since then** every dial has [one handshake](../../decisions/clients/slow-joins.md), and the 500 stood at 81, of which 14 had a viewer a layer low. We traced two causes.

- A standby's handshake that begins in mid-cluster looks like a token bucket running out. The bucket then came off every later proof, and was hardly ever given up. Now it is halved by each cluster that it had time to fill for and did not show in.
  That took 81 to 80, and the survey's hotel links from 5 broken of 60 to 6. It mends the cases that we read, and the rates cannot tell it from chance.
- No link was probed while it lost over a tenth of its packets, in case its queue was full. One that loses so much by chance, with no queue, now is. On the survey's `faults`, seeds 11-40, the worst 1% went from 92.9% to 93.3%, with as many cases broken.

The two took the gate's own seeds from 91.3% to 95.5%, against a limit of 94.5%. Much of that is luck: one viewer left a layer low for a minute costs three points, and other seeds are under the limit.

What is left of that class is a link within 1% of an edge. It is read again and again, one reading is low by chance, and the next search is 12 s away (seed 390). We tried keeping an upper bound until a reading was four standard errors under it.
That halved such violations, from 17 to 9 among 720 viewers, but took the padding in `faults` from 2.2% to 4.1%, so it was not kept. Nor did it help `noisy-links.yaml`, where six seeds of 20 broke with it and five without.

## The test

`lab/search` runs the first 24 seeds. It holds them to every promise but two, and those to a count. At `9a67d2f` it failed by one
schedule, in which a viewer on 650 kbps lost a packet just after a drain's handover. The counts stayed and the system changed: a keyframe now
gets parity [however little room there is](../../decisions/layers/repair-or-parity.md#the-first-keyframe-at-a-new-relay).

One count was raised, and should not have been: `base_flows` was set at three, and went to four in `f2b3aaa`. It is now two, `failover` is one, and
`right_layer` has gone from two to none. Seed 9 has two viewers who lose a packet in their first seconds, before any parity is planned. Seed 22 has two
changes of address 190 ms apart. Seed 20 left the list by luck: nothing that we changed aimed at its three freezes of about 220 ms.

Seed 22 holds or breaks `right_layer` by luck. Its freeze cannot be avoided: nothing arrives between the two changes, the last frame is stale 230 ms after the first, and no keyframe can be whole until 230 ms after the second.
That is 2% or more of the viewer's 15 s of steady time. It is excused only in runs where the cut at 43.5 s has also frozen that viewer, and so earned it 10 s of grace. Whether it has depends on which standby the camera had at 27 s.

## The same rule in a browser

The player refuses an unproven keyframe by the Go viewer's rule (`web/static/player/restart.js`). At first its gate knew less, in two ways. It learned the
layer from Pongs that pass through the page, so a keyframe that overtook both was judged by the layer before. And it saw whole frames, so a decoder
that waited for a lost one, while later ones still came, did not seem frozen.

Both wanted something that travels with the frame. A keyframe's size is not its layer, a camera's timestamps are too uneven to show a hole, and Firefox has no
dependency descriptor. But every browser shows a frame's contributing sources, so the relay writes [a label](../../../docs/reference/protocol.md) there, for four bytes a packet.
The proof moved into the gate's worker too, since the page's copy could be a Pong out of date.

A test in Chromium makes the player overstate its proof, climbs, and kills the relay: the top layer's keyframe is refused, and the picture comes back on the base.
It fails without the labels. The lost frame is tested in `web/test` only.

The Go viewer still takes the layer from Pongs. They come in the video's own order, but if both around a keyframe are lost it is judged by the layer before, and
the rule then rests on the relay alone. No run has shown that.

## Seeds 20001 to 20500

77 broke a promise, which is 15.4% against an aim of 7%. We sorted them by their reports, and read seven. The counts are rough.

| class | schedules | example |
|---|--:|--:|
| A freeze of a viewer whose address changes, mostly of 200 to 250 ms | 30 | 20054 |
| A freeze on a lossy link, half of them while reports are read late | 17 | 20067 |
| Not on its target in time, mostly on a link at a layer's edge | 10 | 20026 |
| A join or hop took over 2 s | 7 | 20236 |
| No lasting picture in 3 s, with a second fault near | 5 | 20198 |
| A freeze in a drain, or from a fault off the path | 8 | 20398 |

None was mended. A change of address costs 60 ms to notice, four trips and a keyframe. A base keyframe would save 40 to 75 ms, but cost two changes of layer each time, which `steady` does not allow.

We found two causes of the freezes while reports are read late. A loss behind a queue, as in a join's probes, keeps presumed parity away for 10 s (20067, 20489). And a path that has lost one packet in a thousand
gets less parity than its true loss needs (20187). Each may be worth half a point, and either would redraw the survey's faults.
