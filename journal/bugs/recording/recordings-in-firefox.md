# Recordings did not play in Firefox, stuck at holes, and lost their place

**Found by** independent tests of the pages and of plain use.

**How it showed.** Firefox showed only the keyframe that each part began with. In any browser, steps crept through a hole, and of ten quick presses as few as two counted.
Choosing another camera after the page's relay had died gave the browser's error page. Signing in again lost the time and the marks.

**Cause.** The page dated a picture by `VideoFrame.timestamp`, where Firefox gives the element's time in whole seconds. It found the next frame by seeking 16 ms at a time until the picture changed, and dropped presses meanwhile.

**Fix.** Frames' times are read from the clip's sample table, so a step is one seek. At a part's end, the list gives the nearest recorded frame. The page leaves by a relay that answers, and signing in keeps its address.

**Three ways to date Firefox's pictures** were compared with a number burnt into each frame:

| | Wrong |
|---|--:|
| `mediaTime` of `requestVideoFrameCallback`, while playing | 16 of 37 |
| `currentTime`, while playing | 2 of 37 |
| The time sought, after `seeked` | 0 of 7 |

So a browser that is caught not dating its frames is played by seeking. **That costs smoothness:** each seek decodes from the keyframe, so a large picture skips frames while it plays.

**Tests.** `TestFirefoxShowsEachRecordedFrameUnderItsOwnTime`, `TestStepsCrossAHoleAndNoneIsLost` and `TestThePageOfRecordingsKeepsItsPlace`.
