# The shipped unit killed the relay as it started

Found by an independent test of deployment.

**How it showed.** Under `deploy/steadycast.service` the relay got SIGSYS 0.2 s after each start.

**Cause.** The mending of huge pages called `mincore`, which `@system-service` does not allow. No test ran under that filter.

**Fix.** It reads `/proc/self/pagemap`. Changing the unit would not have done, since installed units keep their filter.

**Tests.** `TestTheProgramsRunUnderTheirUnitsSystemCallFilters` runs the relay, the camera and the gateway, each under its own filter, and needs a picture through them.
