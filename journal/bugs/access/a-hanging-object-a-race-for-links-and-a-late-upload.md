# An object that hung, a race for the last links, and a late upload

**Found by** independent tests and a review of the fixes for the store.

| How it showed | Cause | Fix | Cost |
|---|---|---|---|
| One object whose reading hung gave 503 for every list that had it | Only an error could make an object unreadable | After 5 s, or a third of the time left, the store is asked whether it is well. If so, the object's start is asked for seven times more, each beside two other requests. It is unreadable if after as long again only those have answered. In a directory, one file's readings share one call | Such a list takes 5 to 10 s, and 25 more requests |
| Requests at once gave a person over 200 links | Each counted before any wrote | Each counts again after its own entry, so the last sees them all, on any relay. One that finds too many writes `unmade.json`, and is told to try again | One more listing for each link. All the requests of a race can be refused. The last release lists such a link, which nobody can open |
| On `rclone serve s3` a late upload was `not known` | Disorder was looked for only in the page that was read | The first full page makes the process ask for the keys after one that the store lacks. A store that sorts can do that, and this one begins at its start. Such a store's listings are read to their end, so any disorder is seen, and refused | One request for each process. On such a store, each list reads its whole folder |

**Tests.** `TestAnObjectWhoseReadingHangsHidesNoOther`, `TestRequestsAtOnceDoNotPassTheLimitOfLinks` and `TestAStoreThatListsByTheTimeOfWritingIsFoundOut` are no longer expected to fail, and each checks more. The first also waits for its readings to end. `TestOnlyAnObjectThatAloneNeverComesIsSaidToHang` is new.

The first of these fixes was [undone](slow-objects-were-called-stuck.md).
