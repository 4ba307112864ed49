# The operator's page left a healthy relay, and the tutorial's pages died with theirs

**Found by** an independent test of the pages.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| With a chosen viewer's relay paused, all relays read "Stale" every 11 s | A 503 about that viewer was held against the relay that passed it on, so the page went round to the paused one | That answer moves the page nowhere | `TestTheOperatorsPageKeepsItsRelayWhileAViewersIsSilent` |
| A retired relay had no Remove, and the demo refused it | The button was only for a silent one, and one that `--peers` did not name had no row | Both have it, and the API names the rest as `retired` | `TestARetiredRelayCanBeRemovedOnThePage` |
| A search for "bob ", or a listed address, found nobody | Only the name was matched, untrimmed | It is trimmed, and a viewer with no name goes by its address | `TestAViewerWithNoNameIsFoundByItsAddress` |
| The tutorial's kill left both pages dead | A page takes its token to another `http://` relay only with `--plain-http`, which the tutorial lacked | The tutorial gives it | `TestAPageThatIsOpenedBeforeAnyCameraOutlivesItsRelay` shows the failover. `TestTheTutorialWorksAsWritten` types it |

Trusting every port of localhost was rejected: a page cannot challenge a connection, and another user of the machine may take a dead relay's port.
