# The link to the recordings left a finding at a dead relay's address

**Found by** an independent test.

**How it showed.** With a finding unsaved and the page's relay dead, Recordings led to another relay. There the finding was neither sent nor mentioned.

**Cause.** A browser keeps unsaved findings apart for each address, and the link changed address regardless.

**Fix.** While something is unsaved, another address opens in a new tab, and the old page goes on sending through any relay. If the browser blocks the tab, the page stays and says why.

**Test.** `TestAPageWithAnUnsavedFindingStaysToSendItWhenRecordingsAreAtAnotherAddress`.

**Cost.** One more tab in that case. A page that is closed all the same keeps its findings for its own address.
