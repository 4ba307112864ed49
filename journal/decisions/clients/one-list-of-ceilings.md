# One list of ceilings

**The problem.** Thirteen rules held a viewer's layer down, in three ways. Six in the feed were folded into one number, `View.Late`, each with a layer and a timer of its own.
Five in the policy lowered `Input.Cap`. Five assignments lowered the decision afterwards. The reason that people were told was then guessed again from the rules' inputs.
It was wrong for the last kind: a picture that restarted on the base layer was said to be the camera's best.

**The design.** `selector.Ceilings` has one entry for each reason, with a layer and an end. A rule only sets or lifts its entry. The selector reads the lowest, and the first that forbids the next layer gives the reason.

| Question | Options | Chosen |
|---|---|---|
| Does every ceiling move the selector? | All do; or two kinds | Two kinds. After a restart or at a handover the selector keeps its layer, or it would have to prove it again, and it counts a restart against that layer |
| What does an entry say to people? | A stored message; or its rule | Its rule. Whether the source or the distance is to blame for a late keyframe can change within the five minutes that the entry lasts |
| `Why` both steered the feed and was told | A second reason, `Told`; or one bit | One bit, `Climbing`. It was all that the feed took from the difference |
| A slice or an array | | An array and a bit for each reason. It is read for each packet, and is nearly always empty |

Two rules stop the video altogether, and are no ceilings: a link that starves the base layer, and a path too long for it.

**The relay's own lag** was three fields of the feed, and five spellings of "within a second". It is now one record, `feed/lag.go`. The policy keeps its own note of what it was told, since it is not told of a lag that is habitual.

All 145 reports of `make same` are unchanged.
