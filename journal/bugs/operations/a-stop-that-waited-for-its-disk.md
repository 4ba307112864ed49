# A relay whose disk hung never ended

**Found by** a review of the design. With a named pipe in place of the history's next file, it still ran 40 s after SIGTERM.

**Cause.** It waited without limit for the last saves, and let go of the directory's lock before them.

**Fix.** Each file has a `durable.Keeper`, for which a stop waits 4 s at most, before the lock goes.

**Tests.** `TestADiskThatHangsRaisesTheAlertAndHoldsUpNoStop`.
