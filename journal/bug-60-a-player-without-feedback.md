# A player with no transport-wide feedback stays on the base layer (open)

Found by the check on real processes.

**How it shows.** Four of four stock WHEP players that sent only receiver reports stayed on the base layer, on links of 2 and 6 Mbps.

**Cause.** Layers are chosen from transport-wide reports alone, and without one nothing is proved.

**Not fixed yet.** It would need an estimator for receiver reports.

**Test.** `TestAPlayerWithoutTransportWideFeedbackClimbs`, expected to fail.
