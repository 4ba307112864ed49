# Two limits counted what was not there

**Found by** an independent test. After 200 failed tries, a person with no links was told that she had 200. A report of exactly 500 findings was refused if a withdrawn one followed.

**Cause.** A link's entry in its maker's list was written before its grant, and entries were counted. A list said that there were more before it had seen the next one's withdrawal.

**Fix.** The grant is written first: after a failure nobody has the link's text, so a grant without an entry opens nothing. At the limit, only entries with a grant count. A list reads one finding further.

**Test.** `TestLinksThatWereNeverMadeDoNotCount`, `TestAReportOfTheMostFindingsIsSentThoughAWithdrawnOneFollows`.

**Cost.** A request at the limit costs 200 listings. Requests at the same moment can still pass the limit, by at most 8 for each relay.
