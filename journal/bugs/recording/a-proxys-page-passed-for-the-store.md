# A proxy's page passed for the store

**Found by** two independent tests. With the store down, its proxy answered with a static page and the status 200. A new link got 201 and was lost, lists were empty, and a good link got 401. A store that answered a listing with 200 and an `Error`, or that listed in no order, had recorded time called not known.

**Cause.** The S3 library takes any markup for an empty listing, and any `ETag` for a confirmation. Pieces and shared objects each had a loop over a listing, and both trusted its order.

**Fix.** `genuineTransport` fails every answer that is not a store's own, for all callers: a listing or a location with another root element, a confirmation with a foreign body, and an object or a 404 that is HTML. It counts as an error that may pass. `S3.page` is now the one reader of listings. It checks a whole page before it gives any of it, and asks for at least 32 keys, so that no order passes by chance. Another independent test showed that `rclone serve s3` lists by the time of writing, so that 32 keys prove nothing. A listing of pieces now begins with 1,000, unless such a page has been in order within a minute. Only reading every key would be proof. An unsorted store is refused in clear words, and an uploader goes on without its listings.

**Tests.** `TestAProxysPageIsNotTakenForTheStore`, `TestAnErrorWithTheStatus200IsAskedAgain`, `TestAListingCountsOnlyIfItIsInOrder`, `TestAStoreThatListsByTheTimeOfWritingIsFoundOut`.

**Cost.** About one listing of pieces a minute, and each command's first, asks for 1,000 keys. A listing of one or two keys asks for 32. A page that is empty, has an `ETag` and has the status 200 still passes for a confirmation: an `ETag` need not be the MD5, so nothing tells the two apart.
