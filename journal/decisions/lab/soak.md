# Finding a leak that load would hide

**The problem.** A relay runs for months while sessions come and go, and many end without a word. `steadycast soak` must say whether
anything stays behind, with no person looking at a plot.

Under load a relay's goroutines wander between 300 and 800, as popular cameras come and go. A leak of one in a thousand visits is
lost in that. So the run also rests twice, until every timeout has run out, and compares the rests. There the counts are exact: 36 goroutines
and 20 descriptors before 38,000 visits, and the same after.

## Every run

| commit | under load | viewers | verdict |
|---|---|---|---|
| before `f451cb7` | 1 min | 828 | everything rose: abandoned sessions were still piling up. Ten minutes is now the least |
| `ad61a2a` | 10 min | 5,056 | one relay's goroutines rose by 17%, and the three together's by 2% |
| `ad61a2a` | 1 h | 38,453 | two relays' heap at rest rose by 1.2 and 1.3 MiB |
| `2467cec` | 1 h | 38,176 | the same, by 1.1 and 1.3 MiB |
| with the race detector | 10 min | 1,902 | flat, and no race |
| `cf81df8` | 10 min | 7,568 | flat |
| `554c598` | 1 h | 38,235 | flat |

The one leak found was the lab's own: its stand-in for TCP tried for ever to reach a client that had vanished.

The verdict was changed twice, each time for a fault of the measure.

- **One relay's load is not even**, only the cluster's. So under load the relays are now added up, and may rise by 10% where each could by 15%.
- **Looking cost a megabyte.** The heap at rest was read after a profile had been written, and sometimes held its compressor. It is now read
  from within the collection's own report, with the same limit. Read that way by hand at the end of the second hour, the three relays held
  4.2 to 4.3 MiB. In the last run they held 4.5 to 4.8 MiB at the first rest, and 4.3 to 5.0 at the second.

One whole hour has since passed with the verdict as it now is. Heap at rest rose by 0.1, 0.6 and 0.7 MiB, so a leak of some tens of bytes a visit is not ruled out. The soak's clients are not browsers;
a test of `transport` sees that a browser's SCTP association ends with its session.
