# A delayed picture by default, and only while it is needed

## The problem

From a round trip of 310 ms, behind a deep queue, or with an encoder that looks ahead, the page was dark. A delayed picture existed, but the operator had to allow it,
and the inspector had to choose it for each camera and leave it by hand. And behind a queue of 600 ms, 2 s of delay still left 18% dark.

## Why 2 s was not enough

The delay was never used. A feed sends nothing while the queue ahead is more than 120 ms over the link's usual one, and no more than 200 ms counted as usual.
So beside Cubic the feed waited for a queue that was not its own. Its packets then left the bottleneck further apart, which it read as a slower link, and it waited longer.
The capacity that it read fell from 300 to 80 kbps, on a link of 10 Mbps. 3 s of delay did no better than 2.

Time without a picture, in `sim`, as the mean of two seeds. Each rule counts up to half of the grace more as usual.

| Where the rule applies | Cubic in 600 ms, 2 s | The same, 3 s | Three flows in 1.2 s | 3.8 of 4 Mbps taken | A link of 280 kbps |
|---|--:|--:|--:|--:|--:|
| Nowhere | 23.2% | 25.4% | 92.6% | 40.8% | 13.3% |
| In the pacer, on the base layer | 0.4% | 0.3% | 34.7% | 8.6% | 16.2% |
| The same, while the queue has TCP's shape | 0.9% | 0.8% | 31.4% | 33.4% | 12.9% |
| The same, while the estimator calls it elastic | 14.7% | 12.7% | 83.0% | 41.1% | 13.6% |
| In the gauge, while the queue has TCP's shape | 0.4% | 0.3% | 5.7% | 19.7% | 14.8% |
| **In the gauge, always** | 0.4% | 0.3% | 5.6% | 5.9% | 14.3% |

We feared that a delayed viewer would then fill a queue that it shares with a live one. On five shared links from 750 kbps to LTE, with 2 s of queue and six seeds, the live viewers' dark time was the same to 0.01 points.

## Changing by itself

| Way | |
|---|---|
| Join again, as the button does | A join from 600 ms away takes 4 to 6 s, and a return would cost a second |
| Always ask for the grace, and play live while frames are in time | The relay would repair and queue for a delayed viewer, so the live picture would be worse for everybody who had ever agreed |
| **Change the grace within the session** | Chosen. Every Ping carried it already, and the gate followed each Pong's grant |

The viewer's bound on the camera's clock remembers corrections only for as long as its deadline. So it is forgotten when the grace first grows, and learnt again from the next Pong.
A relay of an earlier version keeps the grace with which the session began. The picture then stays live, or dark, and the notice says that the relay allows no delay.

The first threshold was 2 s of darkness, and the picture then started with its usual 500 ms in hand. In Chromium the change beside Cubic cost 5.6 s.
With 1.5 s, and without that cushion, the simulator's cost fell from 4.8 s to 3.6.

The simulator passed at 360 ms while Chromium stayed dark for 94% of the time. Frames passed the gate at about 380 ms, so the viewer took them for a live picture, and the screen then refused each.
The player now tells the viewer of that.

One test was wrong at first. It made a near link far again, and expected darkness. But the viewer still had its bound from the near link, which proved the frames to be 300 ms old, and it rightly showed them.
