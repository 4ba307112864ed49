# systemd gave the gateway up for good

Found by an independent test of the operator's tools.

**How it showed.** Under a real systemd, the address of `--admin` came 40 s after boot. The gateway failed five times, and stayed down once the address was there.

**Cause.** Only the relay's unit had `StartLimitIntervalSec=0`.

**Fix.** All three have it.

**Test.** `TestNoUnitIsEverGivenUp`.

**Cost.** An installed unit must be copied again.
