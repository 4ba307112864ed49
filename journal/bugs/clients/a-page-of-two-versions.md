# A page got files of two versions

Found by a tester of the operator's tools.

**How it showed.** A page that was opened during an upgrade or a rollback had no picture, or one of unknown age, until it was reloaded. Behind a balancer that was 3 first visits of 4. It was enough for the one relay to be upgraded while the module downloaded.

**Cause.** A relay answered for any version with its own files, and nothing noticed.

**Fix.** It refuses another version's file with 410. The relay's own pages then load afresh. A portal's player asks four times for its module, and then plays plain WHEP and says to reload; if a script is refused, the portal's import fails.

**Cost.** Behind a balancer with both versions, a first visit took 3 to 12 s, and up to 14 loads.

**What is left.** A relay from before this fix still sends its own scripts to a newer page, and its pages do not reload by themselves. So behind a balancer, the upgrade to this version can still break a first visit.

**Tests.** `TestAPageWhoseRelayIsUpgradedAsItLoadsStartsAgain`, in Chromium. `TestOnlyThePageItselfIsFetchedAgain` used to ask for this version's file, and now asks for the refusal.
