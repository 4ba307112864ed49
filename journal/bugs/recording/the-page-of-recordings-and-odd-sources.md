# The page of recordings, with VP9, open GOPs and pixels that are not square

**Found by** an independent test of the pages.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Chromium played no recording of VP9 | The library writes zeros for its colours, which say RGB | New pieces leave them unspecified, and a clip has its pieces' | `TestChromiumShowsARecordingOfVP9` |
| Nor one that was made before that fix | To mend those clips changed the checksums of evidence, which a test of the first version's refused | The page mends its own copy | `TestChromiumShowsTheFirstVersionsRecordingOfVP9` |
| With open GOPs, Firefox showed one frame in eighty under the next one's time | It lacked that picture after a seek from a later keyframe that is no IDR picture, and its frames carry no time | The page's copy lists only its first such keyframe | `TestFirefoxShowsEachFrameOfOpenGroupsInItsTrueShape` |
| Firefox showed widescreen PAL as 5:4 | Its frames give their coded width | The canvas has the element's size | The same |

Each test fails without its fix.

**Cost.** A relay of `244ad1e0` gives a new recording of VP9 the old colours, and so another checksum. In Firefox a seek among open GOPs decodes up to seven seconds.
