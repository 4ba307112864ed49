# A relay takes more viewers than its cores carry

Found by the reviews, in a run of `bench`.

**How it shows.** `bench --viewers 1200 --cores 1 --capacity 1200 --rush 300`, run once, admitted 536. They got 2.4% of the top layer's frames, with freezes of seconds.

**Cause.** Admission goes by a forecast of what newcomers will cost, since they begin on the base layer (`relay/strain.go`). On one core only the loop's part of that cost was forecast, though the same core does all the rest.

**Fix.** The forecast for the cores holds for one core too.

**The case again,** three times each, in turns, on an idle EPYC machine. Before, 732 to 771 were admitted, got 3.5 to 12% of the top layer's frames, and all broke `right_layer`. Now 130 to 171 are, with all of those frames, and no promise breaks.

**Cost.** A relay with one core turns viewers away at three quarters of it. In that case the core also takes in 200 cameras. Relays with more cores are unchanged.

**Test.** `TestARushDoesNotBringInMoreViewersThanOneCoreCarries` fails without it.
