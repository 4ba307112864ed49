# A phone that is turned

Chromium sends no frame that is turned unless `urn:3gpp:video-orientation` is agreed, so such a camera was dark. Once it is agreed, the rotation must reach every viewer.

Only the last of these was built.

| Way | Why not |
|---|---|
| Inside the frame, as telemetry is | The rotation comes with a frame's last packet, and H.264's SEI goes before its first slice. Each frame would have to be held |
| The reserved bits of VP8's descriptor | H.264 has none, and some players read one as part of the partition's number |
| The same header extension on every hop | Chosen. Stock browsers need it anyway, and a stream that is never turned has the same bytes as before |

Parity does not cover the extension. A rebuilt packet takes the rotation of the one that completed it, so a loss at the moment of a turn can misturn a frame.

The cost: a sender that used to turn its own pixels, since it was refused the extension, now leaves that to the player. A player that ignores the extension then shows it sideways. We had no such sender to try.
