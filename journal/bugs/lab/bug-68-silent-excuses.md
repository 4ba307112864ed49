# On a busy host the drills passed what they had not judged

Found by the audit of tests and documents.

**How it showed.** On two cores the drills dropped `fresh`, `failover` and a browser's `decodable`, and passed in silence.

**Fix.** Each promise is now judged on any host. If one breaks while the host was too busy, that test is skipped, and `make test` prints NOT JUDGED with the figures.
No host excuses a damaged picture, a camera that comes early or comes back, or a step back in time.

**What is left.** A busy host still excuses the old camera's staying on the screen for over 100 ms after a hop, aloud. The Go viewers' drill goes by the first reading only.

**Tests.** `TestViewersOutliveAKillAPauseAndACut`, `TestABrowserJoinsHopsAndOutlivesACutBehindItsLink`.
