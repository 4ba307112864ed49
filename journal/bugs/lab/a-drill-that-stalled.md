# A drill that stalled

## The problem

The two drills that lose three zones in turn now and then froze all 18 viewers, and the drill's own process was over 100 ms late.
Twice that began 3.6 s after a zone's return, so we looked for something that a relay does at that age.

## Wrong guesses

- **The relay's mending of huge pages,** which first runs 3 s after it starts. To touch a fresh huge page does take up to 50 ms on this virtual machine. But a drill's relays ask for none.
- **That the time mattered.** In the failures that we reproduced, the freezes began 0.3 s after a return, and 3 s after a kill.

## The cause

The kernel counted 30 to 60% of the drill's six cores as stolen, in every half second of the run. The same cores, minutes earlier and under the same neighbours, had lost 4 to 7% under the peak rig, which keeps them spinning.

A virtual core that has nothing to do halts, and its host gives the real core to somebody else. When it is woken it must queue for a real one.
A drill is seven light processes that each wake thousands of times a second, so on a busy host it spends half of its time in that queue.

| The cores, when idle | Stolen | Median failover | The drill | Its twin with crowds |
|---|---|---|---|---|
| sleep | 16 to 64% | 0.50 and 0.89 s | failed | failed |
| spin | 0 to 16% | 0.46 and 0.46 s | passed | passed |

Those four runs were within three minutes, while the machine's other 26 cores were overloaded.

## What we do

The two zone drills run a spinner at the idle priority on each core that they may use. It gives way at once to any other thread. No limit of any test has changed.

At first all the drills' tests had spinners, and two failed in a whole run. One checks that a drill leaves no child process, and found the spinners. In the other, Firefox showed none of the planted single frames of damage. That did not happen again in two runs with spinners, so its cause is not known. Those tests run as they did before, with none.

It does not help against a host that takes a core that is running. In the runs above some packets were still over 100 ms late, which the tests excuse only for the length of the stall.

It is no advice for relays. On 52 virtual machines that shared their hosts, one run with spinners on all cores was far worse than one without: the worst 1% had a good picture for 27% of the time, for 92%.
