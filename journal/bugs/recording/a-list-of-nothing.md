# A list of nothing did not say so

**Found by:** an independent test of plain use.

**How it showed.** A misspelt camera gave one row since 1970, and exit status 0. A proxy's 502 was blamed on an older version.

**Cause.** Neither had a message of its own.

**Fix.** Each has, and the first exits with 1. With `--json` or `--from` the answer is as it was, since programs read it.

**Tests.** `TestAListSaysWhyItHasNothing`.

**Cost.** None.
