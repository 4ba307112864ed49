# An agent in a gateway's directory started only once

**Found by** an independent test of the fix for resting cameras' locks.

**How it showed.** An agent with a camera of its own recorded in a running gateway's directory. At its next start it exited with 2, and said that another agent was recording that camera.

**Cause.** `isAGateways` took every folder that existed for the gateway's.

**Fix.** A folder is the gateway's only if it has the folder for notes of stream keys, which only a pilot's has.

**Test.** `TestAnAgentWithACameraOfItsOwnRestartsBesideAGateway`.

**Cost.** None found.
