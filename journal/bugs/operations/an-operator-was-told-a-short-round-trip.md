# The operator's page had a sixth of the round trip, and plots that stood still

**Found by** an independent test of the pages.

**How it showed.** After a viewer's round trip rose to 441 ms, the page and the history said 72. A capacity of 241 kbps was shown while 1.5 Mbps arrived.
When a chosen viewer left, or its relay died, its plots went on showing video up to "now", beside a raw error, and could not be closed.

**Cause.** Operators were given the figures that decisions go by: a least round trip that creeps up by 2 ms a second, and an estimate that only a probe raises. The plots took their last sample for the present.

**Fix.** Operators, and a viewer that asks for its plots, get the least round trip of the last second or two, with its queues, and a capacity of no less than what arrives. Decisions keep their figures.
The plots go on by the page's clock, and the panel says that the session has ended or that its relay is silent.

**Tests.** `TestOperatorsAreToldTheRoundTripOfALongerRoute`, in which the old figure is 290 ms for 440; `TestNoCapacityIsToldThatIsLessThanWhatArrives`; `TestTheOperatorsPanelSaysThatItsViewerHasGone`.
