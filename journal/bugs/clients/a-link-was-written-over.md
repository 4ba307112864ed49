# A link that was opened while a recording played showed the old camera

Found by an independent test of the pages, in 8 of 56 tries.

**The cause.** A link changes the address at once, but the page reloads at `hashchange`, which comes later. A playing recording wrote its own place over the link in between. The inspector's page could do the same whenever it drew its list.

**The fix.** Both write the address only while it is what they last wrote.

**The test.** `TestALinkThatIsOpenedIsNotWrittenOverBeforeThePageReloads`.
