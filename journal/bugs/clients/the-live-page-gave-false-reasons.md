# The live page gave false reasons, and showed false gaps

**Found by** an independent test of the pages.

**How it showed.**

| It said | When | Because |
|---|---|---|
| "Paused. To leave room for the main picture" | The camera had stopped, or every relay was dead | A pause came before every other reason, and a relay says nothing of the camera to a paused viewer |
| "Gap of 67 ms", all through a time on Low | No frame was lost | The usual interval was one for a whole run, and Low has every second picture |
| "You have limited the quality" | A far viewer clicked a small picture | The relay had yet to hear that the wall's limit was gone |
| "The relay is too far away" | A delayed picture was agreed to, and was about to come | Distance was reported before the delay had been tried |
| "No relay is answering", and no progress | Saves of another camera filled a thin link | An answer that was late counted as none, and progress was shown only inside a player that had gone |

**Cause.** See the table.

**Fix.** A pause is no longer the reason once the page's list lacks the camera, or nothing has been heard for 2 s. Each layer has its own usual interval. A limit is blamed on the inspector only if they have set one. For the first 6 s, distance reads as buffering if a delay is allowed. A relay that was heard within a second is called late. A refusal stays for 3 s, where each relay's used to replace the last several times a second. The progress of stills stands over the page once their player is gone.

**Test.** `TestAPausedPictureSaysSoOnlyWhileThatIsWhyItHasStopped` and `TestStillsThatOutlastTheirPlayerShowTheirProgress` in Chromium, a case of `review.test.js`, and the player's `words_test.go`.

**Cost.** Only words changed. Stills of a camera that was left are still not paced against the new picture, which can stop on a thin link until they are saved.
