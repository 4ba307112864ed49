# Playing recordings on the page

**The problem.** A recording could be had only from the command line, and an inspector has a browser.

- **A page of its own, not a mode of the player.** A clip is the source's video at its full rate, by plain TCP. Beside a live picture on 500 kbps, [an unpaced download](../telemetry/sharp-stills.md) stopped that 44 times in a minute.
  A page with no live picture crowds out none, cannot be taken for one, needs no camera that is on, and adds nothing to a first picture's download.
- **Short clips in `video` elements, not Media Source or WebCodecs.** Those would need fragments or a parser of MP4. The API's clips are ordinary files with a checksum, so the page plays what it would save.
  It fetches half a second for a picture that stands, and 6 s ahead while playing. The cost is that each part begins at a keyframe, so some video comes twice, and that there is a short hitch between parts.
- **Picture and caption come from one `VideoFrame`**, drawn on a canvas in the task that writes its time. The test reads each frame's number from its pixels, and holds the caption to 3 ms of it.
  At first the element was shown itself, and the caption followed `requestVideoFrameCallback`. On busy cores that came late, and a frame had the time of its keyframe, 300 ms before. `currentTime` would not do either: in a hole it is seconds past the frame.
- **A step forward seeks 16 ms at a time** until the frame changes, since a browser does not say when the next one is. A guess at the rate would skip frames of an uneven source.
- **A hole covers the picture.** The file holds the frame before it, which would otherwise pass for that time's.

No alternative was built or timed.
