# A disk that ran short killed the gateway, and lost it far more pieces than it needed to

**Found by** an independent test of limits.

**How it showed.** With a store, a short disk is the normal state. All of 1,000 cameras then read a piece back at once, and the gateway passed 4 GiB. 2.4 GB were deleted where a few MB were lacking.

**Cause.** Each camera asked for itself whether the disk was short, and held two copies of a piece to compare them.

**Fix.** One deleter for the fleet takes the oldest piece of any camera, and stops once there is room (`archiver/room.go`). It begins with one piece, and has up to 16 under way while the disk stays short. Copies are compared 32 KiB at a time. The same case peaks at 393 MiB.

**Test.** `TestAShortDiskCostsOnlyTheOldestPiecesOfAllCameras`, `TestAStoredCopyMatchesOnlyItsVeryBytes`.

**Cost.** None found.
