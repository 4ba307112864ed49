# Other traffic on a viewer's link

**The problem.** `noisy-links.yaml` has one download, behind one size of queue, and we held it. Then we drew links more widely
(`lab/surveys`). Noise and steps cost little, but beside other traffic some viewers had a good picture a tenth of the time. Nearly
all of that was time spent on the base layer, unfrozen, waiting for room that TCP would never leave.

## How to know TCP

| | What it takes for TCP | Why not |
|---|---|---|
| A queue that never empties (`758837a`) | Reno behind a deep queue | Behind a shallow one it empties at every halving, and a layer that only just fits keeps one standing too |
| Trains whose answers disagree | Anything that comes and goes | Weighed, not built: neighbours and radios do the same, and each answer costs padding |
| **A queue that spends its time rising** (`path.Tide`) | Any flow that adds until it loses | Chosen |

The third came from plotting the queue that our packets met. TCP's rises slowly and falls at once. Every queue that we or our
neighbours make rises at once and falls slowly. It costs no padding, and it works on the base layer's 60 packets a second.
On its first run, this is the share of the time that each test said yes while a download ran (one seed, 12 viewers a kind):

| | 100 ms queue | 120-220 ms | 30-80 ms | running at the join | three flows | CoDel | Wi-Fi |
|---|--:|--:|--:|--:|--:|--:|--:|
| Never empties | 100% | 100% | 28% | 66% | 94% | 0% | 36% |
| Rising | 100% | 92% | 92% | 100% | 99% | 28% | 50% |

Beside TCP we no longer ask for room. A short train adds the layer's rate to a full link, and its slope is the share of the link
that the layer would take. We take up to half, and keep up to three fifths.

**A wrong yes is dear**, and most of the work went into those. Each of these broke a scenario that had held:

| What passed for TCP | What it did | Now |
|---|---|---|
| Fifty newcomers probing at once | They took TCP's share each. `crowds/thin.yaml` went from 10 clean seeds of 10 to 5 | No tide counts in the first 15 s |
| The base layer's own queue at 350 kbps | Parity came on, and overfilled the link: freezes of 1 to 3 s | A climb that gets no more than the layer through rules a tide out |
| 15 ms of jitter | Short trains said yes by chance, for 5 viewers in 160 | A rise must stand further clear of heavy noise |
| Steady traffic that overloads the link | The brake waited for TCP to give way: 3.9 s without a picture | It waits only up to the queue at which others have given way before |

Counting each fall as further evidence, to catch CoDel's short teeth, is `0f711d3`. It did not move the CoDel group, and it took a
layer that only just fits for TCP 38% of the time. `382d724` removed it.

**The other half was mistaken identity.** A slot of [the beat](../shared-links/shared-uplinks.md) that TCP spoils looks like neighbours. With the
belief in crowds switched off, the worst five behind shallow queues went from 94.1% to 99.8%, and those who joined during a
download from 81.2% to 95.4%. A crowd must now show itself on the beat and not off it.

**Jitter can still pass for a tide**, for a few seconds, now and then. A share then reads far too small, since the link is not full, and two viewers on
4 Mbps were given the top layer for 10 s. So a limit that was read twice, within 3% and with no queue standing, now bars for 25 s any layer that is more than its
share of it. On `lab/surveys/tcp.yaml --seeds 1-8` the mean good picture stayed at 98.9%, but the worst seed's worst 1% went from 77% to 71%, and
`steady` broke 10 times, not 3. We have not found whether that is chance.

## Traffic that comes and goes

An audit used to give a layer up after three failed trains, in about 4 s. But a layer between 85% and 100% of the link harms nobody
for a while, and a real fall leaves 30 s to act. So a layer now goes only when it has not been seen to fit for 14 s, or when its
picture has broken. Without that second clause, a link 1% short kept its layer for a minute, freezing every 10 s.

## What it gained

Mean good-picture time in `lab/surveys/tcp.yaml` and `cross.yaml`, on seeds 21 to 24:

| Beside TCP | before | `58557ee` | Beside other traffic | before | `58557ee` |
|---|--:|--:|---|--:|--:|
| 100 ms queue | 99.3% | 100.0% | steady | 100.0% | 99.9% |
| 120-220 ms | 93.6% | 98.2% | steady, on a wide link | 97.0% | 98.6% |
| 30-80 ms | 72.1% | 99.2% | on and off | 97.5% | 98.2% |
| three flows | 95.4% | 99.3% | in short bursts | 98.2% | 99.4% |
| running at the join | 73.8% | 99.8% | in large bursts | 88.4% | 90.0% |
| CoDel | 92.6% | 97.9% | on and off, CoDel | 94.8% | 97.4% |
| FQ-CoDel | 96.7% | 96.8% | steady, FQ-CoDel | 98.4% | 98.4% |
| Wi-Fi | 94.8% | 99.2% | steady, a policer | 93.6% | 93.2% |

## What is still lost

- **Bursts that the layer cannot get through.** The promises ask for the layer that fits beside the *mean* of on/off traffic. To score
  well we would have to step down in every burst and back up after it, about ten changes a minute. We stay down, and such viewers
  score 30 to 70%. That is a choice: a picture that flickers is no use to an inspector.
- **TCP under CoDel**, if its start has knocked us off the top layer. Its teeth are 7 ms high, and often go unseen.
- **A fair queue or a policer hides other traffic.** Our trains get through at its expense, so we keep a layer that arrives whole but
  is over 85% of what the scenario says is left.
- **A wide link that is nearly all taken.** With 18.7 of 20 Mbps in use, a layer that is just forbidden gives a slope of 0.3%.
- **A policer that is shared** gives each lone probe another answer. Taking two such disagreements for a crowd lifted that group of
  `crowds/small.yaml` from 87.0% to 89.8% over 16 seeds, but cost private policers that change their rate (worst five 99.8% to 98.1%). Not kept.
