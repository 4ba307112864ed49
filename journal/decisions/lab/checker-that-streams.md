# A checker that keeps almost nothing

**The problem.** The fleet scenario is about 2.5 billion packets and frames, told from many threads at once. At even 16 bytes each that is 40 GB.
Yet most promises span time, and several need facts that come later or from another thread: whether a relay had just woken, what the neighbours were on.

**The options.** Keeping the record and judging afterwards fails on size. Judging everything as it happens needs all events in one time order, which would
put a barrier into the simulator, and makes each promise a state machine with timers. Neither was built. The third way splits the work:

1. As events come, only `decodable`, `fresh` and the keyframe count are judged. Deliveries collapse into *runs* (consecutive frames of one layer and session),
   and packets into *stints* (one session sending without a silence). A healthy viewer has a handful of each. There is one lock for each viewer and camera.
2. At the end the scenario becomes sets of times for each viewer: feasible, steady, below target, forbidden.
3. A promise is then set algebra. `right_layer` is `steady ∩ feasible − graces`, less the time on an allowed layer.

**What it costs.** `go test ./lab/check -run '^$' -bench Fleet -benchtime 1x -cpu 8`, a made-up record of 18,000 viewers, on a machine that was busy with other work:
2.53 billion events in 20 s (126 s of CPU, so 50 ns each), 243 MB of heap, and 0.28 s for stages 2 and 3. Half of the CPU time is in locks.
That record has no freezes; each freeze adds one run.

**Is it right?**

- About 200 scripted runs take every limit from both sides (400 and 401 ms, 3 and 3.01 s, four changes and five), and name exactly which promises must break.
- They all passed at the first try, which proves little. So each `&&` and `||` in the twelve files that judge was flipped in turn: 33 of 105 mutants survived.
  Nearly all were corners of failover. With cases added for those, 11 of 109 did.
- A second, throwaway checker read only `record.gz` and stepped through each run a millisecond at a time. On `field-vans`, `noisy-links` and `changing-links`
  (viewers who hop aside; 21 groups, with an untuned relay that gave some 300 violations) it agreed on good-picture, frozen and excluded time to 0.0001.
  It found one real difference: a freeze with two feasible stretches of over 2 s was counted once (270 violations against 276). On `relay-faults` both counted
  796 failovers, the longest 2,322 ms. It knew nothing of shared queues or of which fault is to blame, and had the same author, so it shows slips and not misreadings.
- `steadycast check` on a saved record gave the same `report.json` as the live run, apart from its title.

**What random fault schedules showed to be wrong.** Both mistakes were in laying a freeze at a fault's door.

- Any second fault on the same relay was barred from restarting the clock, on the guess that such a relay cannot be on the new path. One that is cut off
  from one side only can be. A harmless cut from the cluster, followed 1.9 s later by a cut from the cameras, was charged 3.1 s for a 1.2 s recovery.
- Any freeze within 3 s of a fault was blamed on it, even after a full recovery on another relay. That charged an ordinary lost packet to `failover`,
  and, worse, would have excused a freeze on a clean link if it ended soon enough.
