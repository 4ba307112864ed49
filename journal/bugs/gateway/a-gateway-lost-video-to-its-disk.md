# Two ways in which a gateway lost video to its disk

**Found by** an independent test of the operator's tools.

**A camera with no folder got none of the reserve.** On a full disk its whole flight waited in memory. Only the saving of pieces drew on the reserve, and not the making of the folder. Now both do: `TestACameraWithNoFolderYetIsGivenTheReserveOfAFullDisk`.

**An XFS disk that had left could not be mounted again.** The gateway still held the lock on its revoked keys there. It now lets go once that is not the file at its path: `TestAGatewayLetsGoOfADiskThatHasLeft`.

**Cost.** None.
