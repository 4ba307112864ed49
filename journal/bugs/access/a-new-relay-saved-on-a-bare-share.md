# A new relay saved on a bare share, and made it pass for the store

**Found by** an independent test of [the first fix](saved-beneath-a-mount-point.md).

**How it showed.** A relay first started while the share of its `--store` was bare. It listed no findings, refused a good link, and gave a finding 201. That made `steadycast.shared`, so the other relays took the bare place for the store too. The finding was gone when the share came back.

**Cause.** A relay went only by what it had seen itself, and any folder of that name passed.

**Fix.** A relay that has never seen the folder asks its peers before it takes the store for new. It does so if none has seen the folder, and either all have answered or one has already found that out. A peer that has yet to read its own note counts as silent. And a folder that has anything in it gets an empty file with a random name, which the note remembers, so another folder in its place is refused.

Making the folder at the first start was rejected: a share that is mounted by hand just after the relay would then be refused, with nothing to save. Holding the bare folder open, to copy it when the share returns, was too: that would stop a real share from being unmounted, and a restart loses it.

**Tests.** `TestANewRelayAsksItsPeersBeforeItTakesABareShareForANewStore`, `TestAnotherDirectoryInALastingOnesPlaceIsRefusedUntilTheFirstIsCopiedIntoIt`, and `TestANewRelayDoesNotMakeABareSharePassForTheStore`, which is no longer expected to fail.

**Cost.** Two more `stat` calls for each request. On a new directory, findings and links wait until every member has answered once, or the folder is made by hand. A restore from before the mark needs the notes deleted.

**What is left.** If no relay has ever seen the folder, a bare share and a new store are the same bytes. Only a step that each new store's operator must take could tell them apart. What is saved is then hidden, but relays say so when the share returns.
