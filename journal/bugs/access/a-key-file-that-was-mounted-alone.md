# A revocation never reached a relay in a container

Found by a tester of the operator's tools.

**How it showed.** With `deploy/compose.yaml`, a key that was removed by renaming a new file over the old stayed good, and nothing said so.

**The cause.** A mount of one file keeps to that file, whatever takes its name.

**The fix.** The compose file mounts a folder, `keys/`. A relay whose key or certificate file has lost its last name logs why, and counts it as broken, which raises the alert.

**The test.** `TestComposeMountsNoKeyFileAlone` and `TestAKeyFileThatIsReplacedBehindItsMountIsLoud` fail without it.

**The cost.** Who uses the compose file must move `steadycast.pub` into `keys/`. A relay with such a mount of somebody's own making cannot see the new file, and must be restarted.
