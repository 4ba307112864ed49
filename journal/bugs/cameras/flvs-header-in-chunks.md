# FLV's new header was missed if HTTP cut it into chunks

**Found by** the developers, and listed as a known issue.

**How it showed.** After its encoder changed its settings, such a source was withheld for 20 s, and for good while it was recorded.

**Cause.** The tap looked for the new record in the server's answer as it came, with the chunks' lengths still in it.

**Fix.** It looks in the body (`tap/body.go`), before ffmpeg is given those bytes.

**Test.** `TestFLVIsShownThoughHTTPCutsItsNewSettingsIntoChunks`.
