# A gateway forgot that a pilot was late

**Found by** an independent test of the connectors. After a redial, frames of 1,036 ms were given as 48.

**Cause.** Each call had a dater of its own.

**Fix.** A camera's calls share one, as the agent's connections do, until a minute after the last.
A pilot who came back after 71 s, still a second behind, was then shown as 49 ms old. So one that left late is remembered for an hour.

**Tests.** `TestAPilotWhoWasLateIsStillLateWhenItCallsAgain`.

**Cost, and what is left.** Another gateway, or one that has restarted, knows nothing of it. One that is [upgraded](../../decisions/gateway/a-gateway-drains.md) is told.
