# Video that was dropped in silence

**How it showed.** An encoder sent Enhanced RTMP with nanoseconds in a ModEx header. 120 of 360 frames were recorded, and the exit status was 0. With a Multitrack header none was, with no warning.

**Cause.** The reader of FLV passed over every packet type from 6 up. Each other reader had such a place too.

**Fix.** ModEx and Multitrack are read (`ingest/flv_enhanced.go`). Whatever video arrives and yields no unit is told to one counter (`ingest/omissions.go`), which the log and the exit status go by, at a gateway too.

| Reader | What it dropped with no word |
|---|---|
| FLV and RTMP | Unknown packet types, encrypted tags, and tags or NAL units that were cut short |
| MPEG-TS | Scrambled packets, AV1, and video that the table lists as private data or not at all |
| RTP and RTSP | STAP-B, MTAP, FU-B and PACI; another payload type in place of the video's; a channel that was not set up; a codec that no parameter set names |
| Any | A picture of over 8 MB, keyframes with no parameter sets, and an unsupported codec, which was logged but left the status at 0 |

A list of kinds is never complete, so there is also one rule for all: over 30 pictures in a row that yield no unit are counted, whatever the reason.

**What is not counted.** What a link loses is listed as a hole, as before, and so is not the reader's fault. Nor are the pictures between a join and the next keyframe.
A second video that runs beside the first is named in the log and leaves the status alone, since it is usually another size of the same picture.

**Short runs on another track.** Under 30 pictures in a row on a second track of Enhanced RTMP were not counted, and three such runs passed for a further video. Another stream now runs beside the first only where the first's timestamps leave no gap for it. Its other pictures are put aside, and count as lost unless that is seen three times before the connection ends.

**An option that was not taken.** To treat a stray stream's packets as a loss in the first one would darken a slow camera beside a fast second stream. They are only counted.

**Tests.** `TestEachFormOfEnhancedRTMPIsReadOrCountedAsLost`, `TestVideoInAContainerIsReadOrCountedAsLost` and `TestVideoInRTPIsReadOrCountedAsLost`.
