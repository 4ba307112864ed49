# A cascade of lossy relays

## The problem

A zone was lost from [20 real relays](../../decisions/speed/where-the-time-goes.md#every-run-of-that-cluster) whose networks had a limit that nobody had stated.
The fullest survivor lost packets, [called itself impaired](../../decisions/cluster/leaving-a-bad-relay.md), and handed all its viewers to its peers. They then lost packets in turn.
59 to 87% of the bystanders froze, and 20 to 45% of the relays were still impaired long after the zone was back.

The simulator shows the same with six relays and 192 viewers. Every relay's egress is limited, a zone is killed at 20 s, and it returns at 40 s.
Three or four relays were emptied one after another, and the last of them more than 20 s after the return. With nine relays, switching the whole health check off was far better than leaving it on: 43 viewers froze, for 200.

The rules against spreading were made for a fault that a relay has and its peers lack. A limit is one that all have, and that shows only on the fullest.

## The options

| Option | |
|---|---|
| Learn the limit, and treat it as `--egress` | Not built. That setting takes seats away, so relays that were all full would refuse viewers. A lower layer is better than no picture |
| Blame the load if the relay sends more than it has ever sent cleanly | Not built. Viewers' estimators lower the rate within seconds, so a full relay soon sends no more than before. The number of viewers does not fall like that |
| Let no more than a fifth of the relays be impaired | Not built. A whole zone that loses packets must be left, and that is a third |
| Hand on only to peers that stay 15% under the load at which the loss began | Not built. A peer can still end up fuller than the relay that shed, and would hand the viewers back |
| **Blame the load if the relay has more viewers than before a peer went missing** | Chosen |

Such a relay is *full*. It says `suspects: load`, stays ready, and has no room for newcomers. It hands on only what it has over both its own earlier count and the region's mean.
While any relay is full, nobody fills a peer past that mean, so no move can raise the highest load. When the zone returns, full relays are evened out within about 4 s. Ordinary rebalancing waits for 15.

## What it gains

Each entry is the relays that were ever impaired, and the viewers who froze between 23 and 66 s, of 192. This is one seed.

| Each relay's limit | Before | After |
|---|---|---|
| 34 Mbps, with a queue of 10 ms | 4; 107 | 0; 43 |
| 38 Mbps, with that queue | 3; 138 | 0; 44 |
| 42 Mbps, with that queue | 3; 134 | 0; 47 |
| 38 Mbps, policed | 3; 81 | 0; 37 |

The parts of the rule were not run apart. These runs came before the two repairs below.

## What failed

- **Rebalancing passed for a burden.** In a whole zone that lost packets, one relay had just been given four viewers. It called itself full, and kept its viewers for good.
  A count is now higher only by 3% and four viewers. A relay is also impaired after all if its loss has lasted for 8 s without a break, while most peers carry as much and are well.
- **A relay that had just handed its excess on was no longer burdened,** but its window still held the losses. So it called itself impaired. It now stays full for 20 s.

## With the limit stated

We had meant to advise `--egress` for such networks, and tried it on the same scenario at 42 Mbps. It was worse than saying nothing.
The survivors had no free seat, so they refused the lost zone's viewers, and 9 to 24 of those had no picture until the zone was back. The survivors still went over their limits, since the setting lowered no layer. 99 viewers froze.

Now a relay lowers layers from 95% of its limit, and while a peer is down it seats viewers up to its `--capacity`. Nobody was dark after 4 s, and 11 froze. The two changes were not run apart, since the second needs the first.
On five other seeds, a relay was still over its limit, or one or two viewers missed a second, up to 7 s after the fault. The test therefore asks for both from 8 s.

That redrew the test of `--egress`, and showed an older fault. A relay with seven viewers of the base layer offered seven more seats, was given top-layer viewers, lost packets, and called itself impaired.
Its forecast for a newcomer now always counts four viewers of the top layer with its own.

## What it costs

- A survivor with a real fault is left later: all its viewers had a good picture after 13 s, where other faults take 5 to 10.
- If two survivors have a real fault and carry more than most of their peers, both stay until the load has evened out.
- The first relay to reach its limit while no peer is missing still empties itself. The peers that this pushes over their limits are then full, and it goes no further.
- A full relay's viewers still lose layers, and about a fifth of them freeze once. `--egress` avoids most of those freezes.
