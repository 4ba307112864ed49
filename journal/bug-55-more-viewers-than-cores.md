# A relay takes more viewers than its cores carry (open)

Found by the reviews, in a run of `bench`.

**How it shows.** `bench --viewers 1200 --cores 1 --capacity 1200 --rush 300`, run once, admitted 536. They got 2.4% of the top layer's frames, with freezes of seconds.

**Cause.** Admission goes by a forecast of what newcomers will cost, since they begin on the base layer (`relay/strain.go`). On one core only the loop's part of that cost is forecast, though the same core does all the rest. That run has not been traced, and may have other causes too.

**Not fixed yet.**

**Test.** `TestARushDoesNotBringInMoreViewersThanOneCoreCarries`, expected to fail.
