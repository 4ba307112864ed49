# Two takes passed for neighbours

**Found by** an independent test of the operator's tools.

**How it showed.** Two agents of one name began 150 ms apart. For 150 ms in every 10 s, a single frame was answered with one take's picture, and no 409.

**Cause.** Only the pieces that touch the request were compared, and those overlapped by no more than neighbours may.

**Fix.** If they overlap at all, the same takes' nearby pieces decide.

**Test.** `TestTwoTakesAreToldApartWhereTheirPiecesEndTogether`.
