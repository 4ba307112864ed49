# The slow phases

## The problem

[On 60 real relays](where-the-time-goes.md#the-fourth-table-60-relays-again), three phases were far from their limits while half of the cores were idle.
A new standby took 7.2 s after a zone's loss, for a limit of 0.63. The slowest 1% of joins took 22 s to reach their layer, for 0.6. A zone that returned did not have half of its viewers after 45 s.

Each was traced on real processes, by `drill --crowds --events` on six cores of a shared machine. The relays and the clients shared those cores, and the drill called most runs too busy for their timings to count. So trust only large differences.
"Before" is the commit before these changes. The three changes act on separate phases, and each table is of one phase.

## Joins

### The trace

180 viewers joined three relays, and 120 of them had room for more than the base layer. [The thief of `lab/robbery`](../../../lab/robbery/steal.go) stopped each thread for 15% of the time, in bursts of 5 to 50 ms.
A tenth to two fifths of the 120 took over 5 s, and many never climbed. They were those on the **fastest** links. A line for each probe cluster showed why.

1. A link that shows no queue may be a policer, so the last cluster of a search must last 0.6 s or more. A thinner link shows its queue, and needs 0.2 s.
2. After each stall the relay read the reports that had come meanwhile. Those had waited, so it told its feeds that it was deaf, and every cluster under way ended. Clusters were meant to outlive a stall, and do in the simulator, which reads all that has waited in no time.
3. A cluster that ends early counts as a search in vain. The rest after it doubles, up to 8 s, and the next cluster is made longer by that rest. So it is likelier to be ended too.
4. After a few of those the budget for padding was spent, and each search waited 12 s.

### The options

Each entry is one run: how many of the 120 took over 5 s, and the time of the slowest 1%.

| | 15% stolen, in bursts of up to 50 ms | 30%, up to 80 ms |
|---|---|---|
| Before | 32, never; 47, never; 23, never | |
| **Reading what came during a stall is not deafness,** unless it takes 50 ms | 2, 5.9 s; 6, 9.9 s; 1, 4.5 s | 9, 17.5 s; 12, 17.3 s; 4, 17.0 s |
| That, and [a cluster that was ended is sent again at once](the-slow-phases-retry.diff) | | 5, 6.7 s; 5, 6.8 s; 12, never; 15, never |

The first column's runs went side by side, in pairs. By itself on those cores, the chosen change gave 0 and 4.0 s. With 645 viewers, of whom 85 could climb, 20 took over 5 s before and 3 after, and the slowest of those took 23 s.
Padding fell from 11 to 15% of the video to 10 to 11%. With nothing stolen, the slowest took 3.4 s.

### What failed

- **Sending the cluster again** looked like a gain in its first two runs, and lost in the two that ran beside the plain change. On a relay that was truly deaf, one viewer was sent over a megabyte of padding in 2 s.
- **The false deafness had been shielding full relays.** With the change on every relay, `make test-peak LOAD=0.5` left the worst 1% with 30 to 78% in seven runs of twelve, where all twelve before had 93% or more. We take it that survivors went on padding through their own stalls.
  So a stall still ends probes on a relay that is crowded, or that is busy and has no idle core.
- **We suspected the search for shared links,** since a third of all viewers were held as suspects. Nearly all of those had room only for the base layer.

## Standbys

### The trace

775 viewers and 120 cameras were on three relays, and one was killed. The typical standby took 7.3 s, as on the fleet. One loop was over 30% busy, so each survivor named the span of 9 s that was [chosen for a relay on one slow core](../cluster/a-zone-lost-at-peak.md).
Clients added 2 s for the failovers to settle. Video took about one core of the six.

### The change

All of a survivor's new standbys cost about as much CPU as 1.3 s of its video. That is from the simulator's prices, and the ratio holds on a fast core as on a slow one.
So the span is the shortest of 1.1, 2.3, 4.5 and 9 s in which three times that work fits beside the video: in the idle cores, and in each loop for its own part. It grows at once, and shrinks after 10 s. Clients let a quarter of it pass first.
A loop that fears [an influx](../cluster/an-influx.md) holds the base layer until 4 s past that span, which is 5 to 13 s and not always 13. Only a unit test shows that.

| Seeds 11, 12 and 13, in turns | Typical | Slowest 1% | Bystanders who froze, of about 480 |
|---|---|---|---|
| Before | 7.9, 7.6, 7.9 s | 13.2, 13.0, 13.0 s | 17, 7, 0 |
| After | 2.1, 2.0, 1.9 s | 5.3, 5.1, 4.0 s | 6, 6, 2 |

Clients of earlier versions take the shorter span too, after their 2 s.

### What failed

- **Charging each loop for all of the relay's handshakes** gave 3.6 and 7.7 s, in one run with 15% stolen.
- **Counting what video leaves of a single core as room** let a relay at 45% name 4.5 s until the fault showed in its load. Four simulations of full relays failed with that and the first version of the change for joins. Video now keeps a core to itself, so a relay with one core names 9 s as before.

### `make test-peak`

Its relays have one core each and are busy, so in the end none of these changes applies to them. These runs were on a machine of 32 cores with nothing else on it, five rigs at a time, the builds in turns. Its host took up to 18% at times.

| | `LOAD=0.5`, kills and pauses | `LOAD=0.7`, kills: bystanders who froze |
|---|---|---|
| Before, first set | 10 passed, 2 failed | 49, 53, 21, 24, 15, 202, 205, 149 |
| The first version | 8 passed, 4 failed | 103, 102, 27, 0, 95, 205, 27; one not judged |
| Before, second set | 6 passed, 2 failed, 4 not judged | 81, 36, 0, 1, 47; three not judged |
| The last version | 6 passed, 6 failed | 75, 12, 189, 18, 7, 56, 161; one not judged |

Four of the last version's six failures came while the host took 2 to 3%, and in one, 11 bystanders froze on both builds. In the last, 28 viewers were a layer low on a quiet host. The runs are too few to show that the two are equal.

## A zone's return

### The trace

Any relay's coming or going, anywhere in the cluster, stopped all moves for 15 s. So did any relay that was late with a beat, or impaired and still in service. Then each relay moved one camera, and waited about 4 s for it to have gone.

### The change

In a cluster of over 18 relays, moves wait only while a fifth of a region's relays, or of all, are unsettled. A relay that is itself unsettled is sent nobody for 15 s.
In a region of over 18, where relays [take turns](../../bugs/cluster/a-rush-onto-one-low-relay.md), a relay sends smaller cameras with the largest, up to 60 clients and half of what the target lacks.
The wait of a busy relay's standbys to leave an impaired one also began again at each change anywhere. It now counts from when that relay left.

In the simulator, ten relays joined twenty that had 750 viewers, so their share was 250. This is how many they had, on two seeds.

| | After 20 s | After 24 s | After 30 s |
|---|--:|--:|--:|
| Nobody else comes or goes: before | 61, 76 | 117, 132 | 172, 200 |
| after, which shows the moves of several cameras by themselves | 78, 120 | 124, 147 | 195, 185 |
| Another relay drains every 8 s: before | 11, 19 | 47, 51 | 47, 51 |
| after | 62, 41 | 166, 161 | 231, 216 |

On 21 real relays that were far too many for their six cores, with a drain every 14 s, a returned zone had 52 viewers of its 167 after 45 s before. After, it had 104 at 27 s and 192 at 45 s.

### On separate machines

With those changes, 39 relays on hosts that took 16% had a new standby in 3.3 s, and the slowest 1% in 6.4 s. But the returned zone had only a fifth of its viewers after 24 s, though its region was calm.
Two of the nine full survivors shed 40 and 80 viewers in 7 s, and the rest 4 to 14. Their viewers' records showed many small dials, and no large move. A relay evened out nothing while any move was under way, such as one viewer's to its camera's relay. We infer that this was the cause.
So a relay that is well over the mean no longer waits for moves of under 6% of its seats. In `TestAZoneFillsThoughOtherRelaysKeepComingAndGoing`, which has few such moves, the zone has 55 and 39 of its 70 after 22 s, for 48 and 39. Letting every relay do so overshot, to 87 for 79.

### With all of them, on real processes

21 relays had 1,050 viewers on a machine of 32 cores with nothing else on it. A zone was killed and came back, and then another relay drained every 14 s. The builds took turns, on three seeds. The zone's share was 350.

| | After 21 s | After 24 s | After 30 s | After 42 s |
|---|---|---|---|---|
| Before | 5, 5, 27 | 81, 86, 105 | 81, 86, 105 | 135, 121, 180 |
| After | 127, 68, 157 | 325, 226, 286 | 326, 309, 339 | 389, 400, 397 |

The drained relays' viewers add to the last column. No bystander froze at the kill. In one run two viewers froze for 0.2 s, as the zone's processes started and before any move.

### What failed

Both rules were first applied to every cluster. Three simulations of twelve relays in three regions then broke promises of far viewers, which we did not trace. Small clusters seldom lack 15 s of calm, and have no turns to bound a rush, so their moves are as they were.

## What stands in the way

- **A client that has lost only its standby** takes 3.2 to 3.6 s, and one that failed over 1.5. The first needs about 2 s to be sure that its standby is dead. Among 159 relays, Routes may name dead relays for 6 s, which one machine could not try.
- **A relay with few seats left** refuses standbys, which was part of the fleet's 20 s. That is unchanged.
- **A stall still takes its time out of a cluster,** which then falls 10 to 30% short of a rate that has 1.5% to spare. The prober makes that up only after a failure, and a newcomer's budget pays for about three. After about one stall in twenty the relay is also deaf. In the estimator's own rig, stalls alone keep nobody over 5 s, and the two together do.
  So a few real joins still take 7 to 23 s, and the slowest 1% missed 5 s in three runs of five.
  With nothing stolen, the typical climb takes 1.7 s, of which 0.6 is the search for a policer.
- **Nearly every join is redirected once.** That costs three round trips, and the typical first frame is within twice its limit. It was left.
- **A zone waits 15 s** before it is sent anybody, in case it fails again, and has half of its viewers after about 23 s. Each move then takes two handshakes for each client.
