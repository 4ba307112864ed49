# A report left out a finding that was saved after its flight was listed

**Found by** an independent test of the pages.

**How it showed.** With Recordings open during a flight, a third finding was saved on the live page. The report of 15 s later said "2 in all".

**Cause.** The request ended where the flight had ended when it was last listed, which can be 30 s before.

**Fix.** `Logbook` lists the flight's end and its findings again before it asks for the report. If that fails, no report is made.

**Test.** `TestAReportHasTheFindingsThatWereSavedSinceItsFlightWasListed`.

**Cost.** Two requests more for each report.
