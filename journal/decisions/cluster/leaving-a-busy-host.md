# Leaving a busy host

## The problem

In [drills on 34 real relays](the-whole-fleet.md), about three at any time were on hosts that withheld half or more of the CPU time that their VMs wanted. Each core then waited some milliseconds whenever it woke.
Such a relay stalled for 20 ms or more, three to ten times a second. It was neither saturated nor behind, so it [never called itself impaired](leaving-a-bad-relay.md). But two things went wrong there.

- **Its viewers could not climb.** Some stayed a layer low for 100 s, until the host recovered. They were most of the worst 1%, even in a run with no fault.
- **All its viewers froze at once,** for half a second. In the run with no fault, six of the seven such freezes came in the same second or two as a collection of garbage, which wakes a thread on every core.

## The options

| Option | |
|---|---|
| Choose quiet VMs by a test beforehand | Tried in every run. Neighbours come and go within seconds, so it removes only the worst |
| Keep every core awake with a spinner at the idle priority, as the lab's drills do | Tried once on 52 VMs. The worst 1% fell from 92% to 27%. Relays' threads waited for a core inside the VM five to eight times as long. The hosts were getting busier too: the next two runs, with no spinners, gave 76% and 43% |
| Give the relay three of the VM's eight cores | Tried on half of the relays in two runs. Each badly robbed relay froze 18 to 52 viewers, for 100 to 320. But in later runs on busier hosts such relays froze up to 180, and it does not help viewers to climb |
| Count any frequent stalls as a shortage of CPU | Not built. A relay also stalls under its own load, and to empty it then would start a cascade |
| **Count them when the kernel also reports half of the time stolen** | Chosen. The cause is then known to be outside the relay, so its viewers will not take it with them |

The rest is the usual rule for CPU: no relay is impaired while over a fifth of its peers are short too. An impaired one stays so while the stealing lasts, since an empty relay no longer stalls.

## What it gains by itself

`zone-lost.yaml`'s clients on 40 relays, with a zone killed. This is one run each, three minutes apart, on the same VMs. Their hosts were the busiest that we met, and most machines of clients said that their timings did not count.

| | Before | After |
|---|--:|--:|
| Share of all cores that the hosts took | 5.7% | 6.7% |
| Freezes on a robbed relay | 2,154 | 970 |
| Freezes on a robbed machine of clients | 5,688 | 8,588 |
| Relays that were ever impaired | 4 | 16 |
| The worst 1%, and bystanders who froze, on the machines of clients that kept up | 82.9%, 18% | 91.3%, 9.3% |
| The same, on all | 81.6%, 30% | 67.2%, 22% |

In the second run, 49 of the worst 72 viewers were on one machine of clients. Twelve of the 16 relays left with no viewer frozen on the way, most within 4 s, though two had no viewers yet. The four that had acted before did so only after 116 to 160 of their viewers had frozen.

## What it costs

- **It uses up seats.** Up to eight of 36 relays were out of service at once, and some survivors of the zone were full. So we then added that a relay leaves only if its peers keep room for the loss of a zone, or one is already down.
- In the run of 159 relays, a fifth left before any viewer had come, and one region was then short of seats for the 20 s of their hold. So such a relay now returns as soon as its peers have no room, and then stays for a minute.
- Load is evened out only after 15 s in which no relay has come or gone. On busy hosts that is rare, so a zone that has returned fills slowly: to half of its share in a minute.
- It needs nine peers in the region. Smaller clusters, and the lab's drills on one machine, are as they were.
