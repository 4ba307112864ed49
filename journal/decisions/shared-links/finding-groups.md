# Finding the viewers who share a bottleneck

**The problem.** [A group](progressive-filling.md) is only as good as its membership, and both mistakes cost pictures. Viewers who share a queue and do not know it each
prove the top layer alone, and overload it. Viewers on links of their own who are taken for a crowd stop probing, and are given layers by sums that mean nothing.
Before `6a8ac9f` we had both. The 100 viewers of the campus in `misleading-addresses.yaml`, who have an address each, broke a promise on 32 of 40 seeds. Its carrier's customers,
who have one address and a link each, sat on the middle layer for 40 s. And the like private links of `changing-links.yaml` became a crowd for good on half of its seeds.

This is the third part of `internal/bwe/share` in its `doc.go`. Every figure is the simulator's, with the Go viewer. "Campus" is that group alone, cut to 45 s, which is stricter than the whole scenario.

## The design

There are hints, and one test. The hints are a common address, delays that move together (RFC 8382), and a link that contradicts itself: it is congested well under what it has
just carried, or has room well over where it has just ended. The test is to repeat a ramp alone, at a random moment. A private link is full at the same rate as when all padded, and a shared one is not.

Every hint is also given by private links that are alike, and a fleet has thousands of those. So a hint decides only who takes the test, and how a viewer behaves until it has.

- **A gain counts only if the next ramp bears it out.** A link that has just grown carries more alone too, and so does one where a download has just backed off.
- **A link that ends alone where it ends together is private**, for as long as it goes on ending there. No likeness to other viewers outweighs that.
- **An address with eight viewers or more may be a carrier's.** Its members go by their own readings until most have read a ramp alike. Once most have proved to be alone, it says nothing of a newcomer.
- **A crowd with no address settles before it shares out.** Its groups are named by the rate that they read, and while it arrives that rate moves from octave to octave. So each member goes by its own readings until three agree.

## What each rule is worth

`survey crowds/no-address`, with one rule switched off at a time. Builds that hardly differ broke from 3 to 9 of these 50, so by the count alone only the delays are beyond doubt.

| switched off | broken of 50 | frozen | elsewhere |
|---|--:|--:|---|
| nothing (`026f042`) | 9 | 0.030% | |
| delays that move together | 31 | 3.023% | |
| a newcomer starts again from the base layer | 10 | 0.188% | |
| congestion under what the link has carried | 9 | 0.050% | the worst viewer of a case has 98.9% good picture, not 99.6% |
| room over where it has ended | 6 | 0.038% | on seeds 1 to 100 at `7fcfee6`, 14 broken against 10 |
| the link filled just when a known crowd's did | 10 | 0.041% | on seeds 1 to 100 at `7fcfee6`, 18 broken against 10 |
| full twice under the viewer's own video | 8 | 0.030% | `crowds/newcomers` without addresses: 88.2% good picture, not 92.3% |
| settling before sharing out | 11 | 0.053% | campus: 27 of 60 seeds broken, against 5 with the rule's first form. It costs 30 to 70 kbps, since leftovers come later |

The rule that a newcomer who is left on the base layer ramps for a while has shown no gain: 92.1% without it and 92.3% with it, on the case that it was written for.
There the newcomer's own probes disturb its neighbours as much as its ramps would. It is the first to delete, and its unit test would then need a viewer that probes.

## What it costs a viewer who is alone

The same build (`7fcfee6`) with `Member.Advance` doing nothing, and as it is.

| | cases | broken: off | on | good picture: off | on | kbps: off | on |
|---|--:|--:|--:|--:|--:|--:|--:|
| `survey links`, seeds 1 to 20 | 380 | 49 | 51 | 96.10% | 96.00% | 1,362 | 1,350 |
| `survey faults` without its crowd, seeds 1 to 10 | 130 | 11 | 11 | 99.52% | 99.51% | 1,595 | 1,596 |
| `steady-sweep`, seeds 1 to 8 | 8 | 0 | 0 | 100.00% | 100.00% | 1,532 | 1,531 |

Padding on `steady-sweep` is 0.65% of the video off, and 0.76% on. What remains of the loss is mostly beside downloads, and after a change of capacity.

| | before | `7fcfee6` |
|---|--:|--:|
| `misleading-addresses`, seeds broken | 3 of 3 | 0 of 16 |
| campus, seeds broken | 32 of 40 | 0 of 50 |
| `crowds/carrier-nat`: broken of 40; padding | 6; 6.4% | 0; 4.0% |
| `crowds/no-address`: broken; kbps | 12 of 50; 1,282 | 10 of 100; 1,240 |

A copy of `harrowgate.yaml` with 260 viewers of its six kinds, 130 s and one relay killed broke on 1 of 12 seeds, by a picture that came 19 ms late while the office was arriving.

## What failed

| Tried | Result |
|---|---|
| Every address must prove itself before it shares out | A pair needs to pad in proportion at once. `crowds/newcomers` broke on 3 of 8 seeds, and on none without |
| A newcomer believes one ramp that is full under its own video | Downloads do that too. Beside BBR lone viewers had 86% good picture, and 92% when it takes two alike |
| A gain counts only if the two ramps before it were alike | Better beside downloads, but it cannot tell a link that has just grown |
| A gain counts only if the next ramp reads the very same | On a link that is 95% full, keyframes spoil every other reading. `crowds/quiet-fall` broke on 5 of 20 seeds |
| Room over where the link has ended is never suspect | 19 of 100 crowds broken, against 10. It is now suspect in a viewer's first minute only, which did as well as always |
| A suspect's ramp ends soon after what its link has carried | No gain for crowds, and small ones froze three times as much |

## Wrong guesses

- **That one common rise in delay is enough for any new suspect.** A crowd that arrives fills its buffer at once, and a full buffer is flat, so waiting for eight moves found it late.
  Three took the campus's frozen time from 0.11% to none. But lone newcomers on like links make the same rise with their own ramps, and `steady-sweep` broke on 3 of 4 seeds (`2b955e9`).
  We had swept crowds and downloads, and not that scenario. The rule now asks that the viewer has found room to climb.
- **That a false crowd would test its way out.** Its members read alike, so their group kept restoring what the test took away. That is why a private limit now outweighs likeness:
  with the faulty rule above put back, 7 of 12 seeds broke without it and none with it.
- **That a carrier's customers took the test.** The moment for it was over by the time that a fast link had been read, so the fast ones never did. They then were the majority of those who were left, and became a group.

## What still fails

- **Small crowds with no address.** `crowds/small.yaml` and `crowds/newcomers.yaml` with `nat: false` break a promise on nearly every seed. A viewer on the top layer is slow to make room,
  since on so full a link no two ramps read alike, and a rate group needs three members.
- **`search --crowds` with no address** breaks on 16 of 29 such cases from seeds 1 to 100, each run with `--seed 1`. We left out three large ones, and one that has no room for the base layer. Among the worst are links that the base layer alone nearly fills.
- **Like private links that fall together to just over their layer's rate.** Of twelve that went to 1.36 Mbps within 20 s, among 186 viewers, one to three kept a forbidden layer for 2 to 15 s too long, on each of three seeds.
  That does not happen without ramps, nor with only those twelve and eight more. We have not traced it.
- **Like links behind one address** read alike from the first ramp, and stay a group. They get the right layers, but 40 such viewers pad 11% where they would pad 1%.
- **A carrier's first customers** reach their layer in 7 s at the median, where a viewer with its own address takes 2 s.
