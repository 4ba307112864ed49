# FLV was dark for what its first header did not say

**Found by** the developers, and listed as two known issues.

**New settings.** An encoder may send new parameter sets in a record of their own. ffmpeg decodes by them, but gave our check of each picture the first ones, so all were withheld.
It does tell of the record's length, beside the packet that it came with. The link now keeps what could be a record, and the newest that parses to just that length takes the first one's place.
ffmpeg 9 gives a checksum too, but 5.1 does not. `TestFLVOverHTTPIsShownAfterItsEncoderHasChangedItsSettings` shows it. A record that HTTP cuts into two chunks is missed, and the agent connects again after 20 s as before.

**Unnamed sound.** A named pipe's writer was hung up on when only such sound came for 4 s. ffmpeg logs a stream that begins later, and that line is now heeded too: `TestAWriterWhoseUnannouncedSoundOutlastsItsVideoIsNotHungUpOn`.
