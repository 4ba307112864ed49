# Keys that may not list never uploaded a damaged piece

Found by an independent test of the operator's tools.

**How it showed.** `recording upload` exited with "Access Denied", and sent nothing of that piece.

**The cause.** A damaged piece was sent only after a 404, and S3 tells such keys 403 instead.

**The fix.** It is sent then too. The request itself forbids overwriting.

**The test.** `TestADamagedPieceIsUploadedByKeysThatMayNotList`.

**The cost.** None.
