# Downloads were not found from 0, or by address

**Found by** two independent tests. A search from 1970 listed none. So did one by the address of a viewer with no name, which finds that viewer's viewings.

**Cause.** The millisecond before 0 had a key of 14 digits. The search had its own rule for names.

**Fix.** The bound is the end of the first millisecond's keys. `lookup.Person` is the one rule for both searches.

**Test.** `TestDownloadsAreFoundFromTheBeginningAndByTheAddressOfSomebodyWithNoName`.

**Cost.** None.
