# The page of recordings stopped at a lost picture

**Found by:** an independent test of the clients.

**How it showed.** One picture of a source with B-frames was lost. Chromium said that it could not play the video, and no step or Play went on.

**Cause.** Its decoder stops at a missing reference, and the page asked for the same part again.

**Fix.** Damage in a part that has failed is remembered. Parts end before it, steps and Play go past it, and a time within it says so.

**Test.** `TestStepsAndPlayGoPastDamageThatTheBrowserCannotDecode`.

**Cost.** Those pictures are seen only in a clip, or in Firefox.
