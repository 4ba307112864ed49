# A release could hold the signing key

Found by a tester of the operator's tools.

**How it showed.** `deploy/compose.yaml` says to make a key in its own folder, where Git ignores it. `make release` then packed it into every tarball.

**Cause.** The whole folder was packed. The Docker build's `*.key` and `.env` likewise matched only at the top.

**Fix.** The files are named, and those patterns match at any depth. The Docker build was not run. Whoever has made a release from such a checkout must rotate that key.

**Test.** `TestAReleaseHasTheFilesOfDeployAndNoSecretThatLiesBesideThem`, which also fails if a new file is left out.

**Cost,** by reading and not measured. A new file in `deploy/` must be named in the Makefile.
