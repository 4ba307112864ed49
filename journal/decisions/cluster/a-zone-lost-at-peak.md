# A zone lost at peak

## The problem

The simulator charged nothing for CPU, so the promises held there. On three real relays that were half busy, the loss of one froze up to all of the other two's viewers.
A rig showed this on six cores: 330 viewers, 55 cameras, and each relay's core slowed until it is about half busy. `make test-peak` is that rig, rewritten. The runs below are of its prototype, which passes a run without regard to standbys.

Each entry is one run: **the load before the fault, then the bystanders who froze (of about 204), the viewers frozen after 3 s, those off their layer after 10 s, and those with no standby at 15 s**.
Unless it says otherwise, the machine's other 26 cores were busy, and the same traffic took from 30% to 68% of a core from one second to the next. So trust only large differences.

## The causes, in the order in which they were found

| Cause | How it showed | What we do |
|---|---|---|
| Two thirds of all clients dialled a standby at once | 230 offers in the first second | A busy relay's Route names a span, and clients take turns over it: 2 to 11 s, at about 30 offers a second |
| Handshakes shared the core evenly with the loop | The ration began only at 30 ms of lag | They get half of what video leaves of 90%, and at least a tenth |
| The collector ran two or three times a second, for 60 to 100 ms | `gctrace` | From 60% of the CPU, there is room for 32 s of garbage, up to 128 MiB |
| Every viewer counted as if on the top layer | Standbys were refused at 60% | Only those of the last 12 s do, and a standby is not refused for CPU |
| **The pacer lost what a late wake cost** | With turns of 15 ms and the CPU just sufficing, feeds were 200 ms behind their links, and gave frames up | A pressed relay makes up 80 ms of a late wake. In the next run no frame was given up, though a relay had two seconds at 100% |
| **Each stall had every clean path sent parity** | 200 to 280 packets of it in 100 ms, beside about 500 kB of video. The loop went from 70% to 100%, and so stalled again | A strained relay presumes no loss for its own lateness |
| A loop that turns each millisecond is never idle | Halving its traffic left it 80% busy, so handshakes starved and layers stayed away | From 75% it waits up to 7 ms longer. Side by side, 3 ms saved about 13% of the CPU, and 7 ms about 20% |
| Standbys went by the hash alone | The survivors' shares were uneven | A busy relay evens them out, one camera a second |
| Layers went after 4 s, and came back over 45 s | | They go by how late the loop is, and come back by how much room it has |

## What each gains

One kill each, at a setting of 55%, with only that change on. The new control of layers is in all of them. The changes that the table leaves out were not tried alone.

| only | |
|---|---|
| none of them | 51%: 191, 11, 21, 130 **fails** |
| spreading the standbys | 52%: 6, 16, 0, 131 **fails** |
| the pacer makes up a late wake | 51%: 176, 0, 11, 157 **fails** |
| room for garbage | 56%: 31, 0, 0, 4 **fails** |
| handshakes get what is left | 54%: 16, 17, 1, 98 **fails** |

The changes were also added one after another, at a setting of 50% unless it says otherwise:

| build | runs |
|---|---|
| spreading and admission | 48%: 46, 80, 25, 0 |
| and handshakes, and the new control of layers | two of two passed |
| and room for garbage | two of two passed. At settings of 60 and 65%, 38 and 128 had no standby |
| and longer turns | At those settings all had a standby. At 50%, two of six passed, probably since longer turns made the pacer's fault worse |
| and the pacer | 58%: 0, 0, 0, 0. At 60 and 67% the relays collapsed, and the next runs showed the parity |
| and parity | 63%: 2, 3, 51, 2. At 74%: 86, 154, 199, 169 |

## The runs on fresh seeds

Each build had seeds of its own, since each of the last three mends what the one before showed. No frame was wrong or late in any run. A run is not judged if the rig itself stalled for over 100 ms.

| build | seed | kill | pause | cut |
|---|---|---|---|---|
| `5e48cfb0` | 101 | 48%: 65, 0, 0, 0 **fails** | 44%: 51, 57, 0, 102 **fails** | 49%: 0, 0, 0, 5 |
|  | 102 | 49%: 85, 0, 0, 25 **fails** | 51%: 38, 3, 0, 35 **fails** | 51%: 0, 0, 0, 3 |
|  | 103 | 49%: 140, 33, 3, 100 **fails** | 50%: 29, 0, 0, 9 **fails** | 43%: 4, 3, 1, 86 **fails** |
|  | 104 | 47%: 199, 323, 328, 245 **fails** | 57%: 82, 6, 0, 35 **fails** | 46%: 94, 21, 0, 112 **fails** |
| A: all of the above, lowering from 40 ms | 101 | 47%: 0, 0, 0, 0 | 51%: 0, 0, 0, 0 | 49%: 0, 0, 0, 0 |
|  | 102 | 45%: 0, 0, 0, 0 | 39%: 0, 0, 0, 0 | 54%: 0, 0, 0, 0 |
|  | 103 | 47%: 0, 0, 0, 0 | 54%: 0, 0, 0, 0 | 49%: 0, 0, 0, 0 |
|  | 104 | 49%: 0, 0, 0, 0 | 44%: 0, 0, 4, 0 **fails** | 44%: 0, 0, 9, 0 **fails** |
|  | 105 | 52%: 0, 0, 0, 0 |  |  |
| B: from two periods of 80 ms | 201 | 46%: 0, 0, 0, 0 | 57%: 0, 0, 0, 0 | 50%: 0, 0, 0, 0 |
|  | 202 | 50%: 0, 0, 0, 0 | 50%: 0, 0, 1, 0 **fails** | 50%: 0, 1, 0, 0 **fails** |
|  | 203 | 48%: 29, 47, 47, 0 (not judged) | 49%: 0, 0, 0, 0 (not judged) | 45%: 0, 0, 0, 0 |
| C: and a least rate of restoring | 301 | 46%: 0, 0, 0, 1 | 48%: 0, 0, 0, 0 | 54%: 0, 0, 0, 0 |
|  | 302 | 48%: 1, 0, 0, 0 | 50%: 0, 0, 0, 0 | 46%: 0, 0, 0, 0 |
|  | 303 | 48%: 0, 0, 0, 0 | 47%: 0, 0, 0, 0 | 49%: 0, 0, 0, 0 |
|  | 304 | 47%: 9, 0, 0, 0 **fails** | 46%: 0, 0, 0, 0 | 49%: 0, 0, 0, 0 |
|  | 305 | 49%: 0, 0, 0, 0 | 53%: 1, 0, 0, 0 | 46%: 0, 0, 0, 0 |
| D: and the last two fixes | 501 | 47%: 0, 0, 0, 0 |  |  |
|  | 502 | 48%: 0, 0, 0, 0 |  |  |
|  | 503 | 50%: 0, 0, 0, 0 |  |  |
|  | 504 | 49%: 0, 0, 0, 0 |  |  |
|  | 505 | 47%: 0, 0, 0, 0 |  |  |

- A lowered layers for lateness that cost no frame.
- B left one viewer low while the load stayed near its limit. In its failed cut the host took 3% of the cores.
- In C's failed kill, the forecast for newcomers had sent viewers away from their camera's relay, which was then killed. D keeps CPU by the measure alone.
- In C's first kill one viewer had no standby. We take it that the relay's lateness looked like a jam, which drew a new turn. That is shown only by a unit test, and D mends it.

D then ran on an otherwise idle machine, five rigs at a time, alternating with `5e48cfb0` on the same fresh seeds. In the kills that machine's CPUs waited for their host for 32 s in all with the old build, and 6 s with D.

| fault | seeds | `5e48cfb0` | D |
|---|---|---|---|
| kill | 701 | 47%: 126, 0, 0, 16 **fails** | 47%: 0, 0, 7, 0 **fails** |
| | 702 | 49%: 124, 0, 0, 25 **fails** | 47%: 1, 1, 1, 0 **fails** |
| | 703 | 47%: 87, 0, 0, 1 **fails** | 47%: 0, 0, 0, 0 |
| | 704 | 47%: 105, 4, 0, 17 **fails** | 49%: 0, 0, 8, 0 **fails** |
| | 705 | 49%: 80, 0, 0, 6 **fails** | 48%: 0, 0, 0, 0 |
| pause | 711 | 48%: 0, 0, 0, 10 | 47%: 0, 0, 0, 0 |
| | 712 | 45%: 13, 0, 0, 7 **fails** | 48%: 0, 0, 0, 0 |
| | 713 | 49%: 43, 36, 1, 70 **fails** | 46%: 0, 0, 0, 0 |
| | 714 | 48%: 12, 0, 0, 34 **fails** | 49%: 0, 0, 0, 0 |
| | 715 | 49%: 0, 0, 0, 18 | 48%: 0, 0, 0, 0 |
| cut | 721 | 46%: 3, 4, 0, 17 **fails** | 46%: 0, 0, 0, 0 |
| | 722 | 47%: 0, 0, 0, 33 | 48%: 0, 0, 0, 0 |
| | 723 | 48%: 0, 0, 0, 40 | 48%: 0, 0, 0, 0 |
| | 724 | 49%: 0, 0, 0, 37 | 47%: 0, 0, 0, 0 |
| | 725 | 48%: 2, 0, 0, 33 | 51%: 0, 0, 0, 0 |

D's worst 1% had a good picture for 94 to 95% of the 16 s, but for 78, 45 and 80% on seeds 701, 704 and 725, where a few viewers were lowered. The old build's had 88 to 95%.
So three kills of five still fail, two of them on layers. We have not traced why those viewers were lowered.

At a setting of 60%:

| build | seed | kill | pause | cut |
|---|---|---|---|---|
| C, and the fix for jams | 401 | 56%: 0, 0, 44, 0 **fails** | 59%: 0, 0, 0, 0 | 61%: 0, 0, 0, 0 |
| D | 506 |  |  | 50%: 0, 0, 0, 0 |

After the work on [collapses](a-collapse-that-fed-itself.md) and [hiccups](a-hiccup-at-the-relay.md), again five rigs at a time on an idle machine. All but the first row had [the trial of longer hiccups](a-hiccup-at-the-relay-longer.diff) too.

| setting | fault | runs |
|---|---|---|
| 50% | kill, with a trial that acts only once viewers are sent away | 15 of 15 passed, at 46 to 51% |
| 50% | kill | four passed, at 49 to 53%. 48%: 0, 0, 3, 0 **fails** |
| 50% | pause; cut | five of five each passed, at 46 to 50% |
| 60% | kill | two passed, at 59%. 61%: 0, 0, 56, 0; 56%: 0, 0, 1, 0; 60%: 0, 1, 7, 0 **fail** |
| 60% | pause | one passed, at 55%. 58%: 21, 25, 45, 0; 65%: 5, 8, 43, 0; 60%: 39, 58, 82, 42; 69%: 0, 0, 19, 0 **fail** |
| 60% | cut | five of five passed, at 58 to 63% |

The machine's CPUs waited for their host for under a second in all during the 15 kills, and for 30 s during the five of which one failed. D's three failures also came with such waits, but the pauses passed with 81 s.
That failure is not traced: none came in the runs whose seconds we kept. `make test-peak` ran once for each fault on a machine whose other cores were overloaded, and judged none of the three.

## What failed, and wrong guesses

- **We took lowering for the cause of freezes**, since the two came together. Forced on a relay with room, it froze next to nobody. Both came of the pacer's fault.
- **The loop's stalls do not show how late it is.** It notices one every 20 ms, while its datagrams wait for 300. The control now takes the longer of the two.
- **A floor of a sixteenth for handshakes** was under what a zone's standbys need. Clients gave up after 3 s, when half of the work had been done. The floor is a tenth, and a busy relay's clients wait for 8 s.
- **Restoring at 2.5 layers a second for each unit of room** overshot in a model with a queue, and 2.0 did too. 1.7 does not.
- **Lower priority for the other threads** was not built. An unprivileged process cannot raise a thread again, and a collection that stops the world would wait for the lowest.

## What it costs

- After a fault, a busy relay's client has no standby for up to 14 s, and not 2. `TestASecondFaultDuringTheSpreadEndsInAPicture` loses a second relay or zone in that time, and every promise holds.
- A relay over 60% may hold 128 MiB more, and one over 75% adds up to 7 ms. Neither was measured in the bench.
- With every simulated relay acting as a busy one (`STEADYCAST_BUSY=1`), the survey's 580 cases on seeds 101 to 110 had a good picture 97.77% of the time, for 97.84 (-0.08 ±0.12). Seven cases broke that had held, and six were mended.
  Of the tests of faults, those that expect a standby within 9 s fail so. A few pinned cases of layers and moves fail too, as some do under another salt, and `relay-faults` has one freeze of 239 ms.
- Idle relays are unchanged: `make same` found 176 reports the same, and none different.

## What is left

- Clients of `5e48cfb0` work, but still dial at once. One kill with them, before the pacer's fix, gave 50%: 18, 35, 43, 0.
- A relay that lost 80% of its CPU froze no bystander, and one that lost 70% froze one.
- Far past its capacity a cluster settles low. From 83%, on under a third of a core each, nearly all were dark for 8 s, and two thirds stayed so for the 25 s that were watched.
- Near saturation, one hiccup of 200 ms takes every layer for several seconds.
- Longer turns hold the measured load near 75%, so past that it says little of how much room is left.
- Separate machines, several loops, pages and WebSockets were not tried under this load.

## With the savings of a busy relay

These runs came after [quiet viewers](../speed/quiet-viewers.md) and [suspension](suspending-viewers.md), at a setting of 50%. Each cell has five seeds.

| build | kill | pause | cut |
|---|---|---|---|
| `b711059a`, beside a whole run of the tests; seeds 901 to 915 | 44%: 0, 0, 0, 0; 41%: 0, 0, 0, 0; 47%: 2, 0, 0, 0; 45%: 4, 0, 0, 0 **fails**; 48%: 3, 0, 16, 0 **fails** | 48%: 0, 0, 0, 0; 46%: 4, 0, 0, 0 **fails**; 51%: 40, 74, 97, 0 **fails**; 47%: 0, 0, 0, 0; 43%: 21, 35, 71, 0 **fails** | 46%: 0, 0, 0, 0; 44%: 0, 0, 0, 0; 49%: 3, 0, 0, 0 **fails**; 48%: 0, 0, 0, 0; 45%: 0, 0, 0, 0 |
| `b711059a`, five rigs on an idle machine; seeds from 920, 930 and 940 | 47%: 4, 4, 4, 0 **fails**; 47%: 0, 0, 0, 0; 40%: 51, 83, 98, 0 (not judged); 39%: 28, 37, 68, 0 (not judged); 43%: 0, 0, 0, 0 | 41%: 1, 0, 0, 0; 39%: 3, 0, 0, 0 (not judged); 37%: 0, 0, 0, 0 (not judged); 37%: 1, 0, 0, 0 (not judged); 39%: 0, 0, 0, 0 (not judged) | 46%: 0, 0, 0, 0; 45%: 41, 77, 107, 8 **fails**; 41%: 1, 0, 0, 0; 48%: 0, 0, 0, 0; 45%: 0, 0, 0, 0 |
| `038b6b1f`, three minutes later, on the same seeds | 50%: 0, 0, 0, 0; 47%: 0, 0, 0, 0; 48%: 0, 0, 61, 0 **fails**; 46%: 0, 0, 0, 0; 43%: 0, 0, 0, 0 | 44%: 0, 0, 0, 0; 51%: 2, 0, 0, 0; 49%: 0, 0, 0, 0; 43%: 4, 0, 0, 0 **fails**; 48%: 0, 0, 0, 0 | 50%: 0, 0, 0, 0; 51%: 0, 0, 0, 0; 54%: 0, 0, 0, 0; 50%: 1, 0, 0, 0; 55%: 2, 3, 99, 6 **fails** |

**It is worse.** Five runs of thirty froze 21 to 51 bystanders, and none of the old build's fifteen froze over four. The old build had two runs in which many lost a layer, with hardly a freeze.
In the two that we read, a survivor reached 97 to 100% at 11 and 15 s, and over 70 viewers froze within two seconds. [The causes were traced later](../../bugs/cluster/a-survivor-that-stalled.md).
The rig slows a core until the relay is half busy, so the new build's handshakes and collections ran on a slower core. It may also be that a relay which has already made its savings has none left for a spike.
