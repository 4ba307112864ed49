# Telemetry inside the frame

## The problem

A picture of a defect is no evidence without its place. KLV in a drone's stream was dropped with no warning, and a portal had nothing to match its own readings to.

## How it travels

Only the last was built. The others were turned down on paper.

| Way | Why not |
|---|---|
| A control message | It may be lost, or come after its frame. Each relay, pull, edge and handover would have to keep and repeat it, for 30 s for a delayed picture |
| An RTP header extension | It holds 255 bytes, and parity does not cover it |
| HTTP beside the video, as for stills | A second connection for each viewer, with a failover of its own |
| Inside the encoded frame | Chosen. No relay changes, and a frame with none is the same bytes as before |

H.264 has SEI for this. VP8 has nothing, but its last partition runs to the end of the frame, and a decoder reads only what it needs. Four zero bytes come first, since that is what one reads past the end.

## What it costs

Sixteen items of KLV make about 340 bytes of JSON. In every frame at 30 a second that is 82 kbps, or 27% of the base layer, which would move the rates at which every promise holds.
A viewer has every frame since a keyframe, so only changes need be sent, and those are rationed to a fortieth of the layer. With 200 bytes that change at each frame, 25 times a second,
300 kbps is at most six frames behind and gains under 3%, and 3.5 Mbps carries them all. Each carries its age, so a viewer is never told that an earlier reading is the frame's own.

## Matching

KLV may come just after its picture, so it is looked up when the picture has been decoded, and for a recording when it is written. The standard lets a sender leave out an
unchanged item for 30 s. We keep one for 1.25 s: a sender that leaves out its position for lack of a fix would otherwise have the last one pass for new.

astits, mediacommon and gortsplib take KLV out of MPEG-TS and RTP. We knew of no Go library for the items of ST 0601, so those sixteen are a table of ours. No real drone's stream has been tried.

In a recording it is a box of its own under the piece's checksum. A second track would have made earlier versions refuse the piece. A clip with none has the checksum that it had.
