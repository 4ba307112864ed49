# Every recorded picture starts unchecked

**Problem.** Six causes of [garbled frames that were listed as sound](../../bugs/recording/garbled-frames-were-listed-as-sound.md) were one mistake: silence from the live decoder counted as a good verdict.

| Option | Why not |
|---|---|
| Note every piece as it is opened, and remove the note when all its verdicts are in | The open piece of every healthy camera would be listed `unchecked`, and so would the last one after each kill |
| Hold frames back until their verdicts come | A kill may cost under a second, and two flushes of 400 ms have used that up |
| Let the writer parse every picture, and ignore the decoder | An eighth of a core more for each camera of 8 Mbps, and a gateway's watched cameras would use up the allowance that its unwatched ones need |
| **The writer parses those that no decoder has vouched for** | Chosen |

These were weighed by reading, and only the last was built. A picture's parse needs only the parameter sets, so the writer can begin in the middle of a group, and skims the others for those.

The check moved from the goroutine that reads a call to the writer, which knows the picture's piece. So the note is exact, where it used to cover the pieces of three flushes, and it is written before the bytes that it warns of.

An agent has an allowance too, of half a core. Without one, a source of over 60 Mbps whose decoder had died would have made the writer slower than real time, and lost video.

The allowance has three thresholds. A piece is begun only above a quarter of a second's, it goes on down to nothing, and old pieces are read only above a half. So an overloaded gateway finishes some pieces, where it used to read a part of each.
