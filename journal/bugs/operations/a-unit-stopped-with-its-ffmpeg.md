# The camera's unit stopped when its ffmpeg ran out of memory

**Found by** an independent test of the units, under systemd in an emulated machine. The kernel killed the decoder, systemd then stopped the healthy agent, and the recording had a hole of 13 s.

**Cause and fix.** The unit lacked the gateway's `OOMPolicy=continue`. It must be installed again.

**Test.** `TestAUnitThatRecordsOutlivesItsDiskAndSignalsOnlyItsOwnProcess` reads both units for it.
