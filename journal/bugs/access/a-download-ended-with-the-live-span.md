# A guest's download ended with the live span

**Found by** an independent test. A report was broken off when the link's live span ended, though the link opened it for another week. By reading, a download went on when the maker lost only `recordings` or `findings`.

**Cause.** One expiry served both watching and downloads, and `Links.Lapsed` asked only about the camera.

**Fix.** Downloads go on `Pass.ForDownloads`, which ends with the link, or with the right that it uses.

**Test.** `TestALinksDownloadOutlastsItsLiveSpanButNotItsMakersRight`.

**Cost.** None.
