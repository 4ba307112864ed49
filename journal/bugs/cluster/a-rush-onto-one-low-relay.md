# A rush onto one low relay

**How it showed.** In a run of 30 real relays with no fault, one relay's host stalled it, and 43 of its 200 viewers failed over. Within five seconds it was sent 190 others, and all its viewers froze again.

**Cause.** Each relay evens out the region's load by itself, one camera at a time. All 29 found the same relay low in the same second, and a move shows in beats only two or three seconds later.
The rule had been tried on regions of up to 18. The simulator shows the same with 30: a new relay was sent 37 viewers where the mean was 15.

| | The most that the new relay had, on two seeds |
|---|--:|
| Before | 37, 29 |
| Each relay moves a camera by chance, so that the expected inflow is a quarter of the lack | 23, 24 |
| The same, with the chance in proportion to the sender's surplus | 28, 24 |
| **The turn goes round by the cluster's clock,** to as many relays as would make up half of the lack | 16, 13 |

Chance failed since a few cameras fill the lack, and two or three lucky draws overshoot it. Regions of up to 18 relays are as they were, so that their seeded runs do not change.
