# Viewers as the messengers of a split (not taken)

**The bug** is open. Relays are split, each side has a publisher of one name, and neither publisher can dial the other side. Viewers reach both, and go on being shown the earlier. `TestASplitThatOnlyViewersCrossShowsOnePublisher` is expected to fail. [Its story](../../bugs/publishers/bug-26-a-displaced-publisher-came-back.md) had this remedy as not tried.

**Tried.** While several peers are out of reach, a relay puts them first in its viewers' Routes. A viewer's standby then goes to the far side, whose relay gives it sealed word of the publisher there. The viewer hands that to its active relay, which bars the earlier, and sends its viewers over as it already can.

| In simulation: four relays split two and two, three viewers, 12 seeds | before | with it |
|---|---|---|
| The later publisher is shown | not in the test's 12 s | 1.2 to 2.3 s after it begins |
| With no rival, the longest gap when the camera's relay then dies | 0.3 to 1.0 s | 0.9 to 1.0 s |
| The same, if the far two are dead | 0.3 s | 0.3 s |

**Why it was not taken.**
- It opens a hole. A seal covers a publisher's run, rank and name, and not when it last sent. A viewer who has been given one such word can repeat it for ever, as of a publisher that has just begun, and so darken the camera for all. Relays' clocks need not agree, so a date would not do: the active relay must send a challenge through the viewer.
- The earlier publisher is unbarred once its last viewer has left, so the next to join on that side would be shown it again. The test still fails on that.
- Nothing tells the near side that there is a rival. So every viewer of every camera dials dead relays whenever two are down, as when a zone is lost. The zones' scenarios were not run with it.

**The other two cases** cannot be decided by what a relay sees: a twin with the same token behind a total cut, and a displaced encoder that redials with a new clock. To break ties by the tokens' names would help neither twin, and would end the rule that the later of two equals is shown.

[The diff](viewers-as-the-messengers-of-a-split.diff) is beside this entry.
