# A test killed the page's relay before the controls had come

**Found by** a run of the tests under load, in which `TestTelemetryIsThatOfTheFrameBesideIt` failed once. That run's message was not kept.

**How it showed.** 33 runs beside busy loops passed. With the agent and its ffmpegs stopped at random for up to 250 ms, 5 of 20 failed, each with "Failed to fetch dynamically imported module".

**Cause.** The controls for looking again load just after the first picture, from the relay that served the page. The test waits for a picture and a standby, and then kills a relay.
The standby usually comes last. When the picture did, the kill came within the load. No telemetry was wrong.

**Fix.** The test waits for the controls first. Its assertions are as they were. A page in that case asks for a reload, as [the guide](../../../docs/guides/looking-again.md) says.
