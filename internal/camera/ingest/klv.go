package ingest

import (
	"bytes"
	"context"
	"time"

	"github.com/asticode/go-astits"
	"github.com/bluenviron/gortsplib/v5/pkg/description"
	"github.com/bluenviron/gortsplib/v5/pkg/format"
	"github.com/bluenviron/gortsplib/v5/pkg/format/rtpklv"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/mpegts/substructs"
	"github.com/pion/rtp"

	"github.com/steadycast/steadycast/internal/camera/telemetry"
)

// mostKLV is the most bytes that are gathered for one unit.
const mostKLV = 8 << 10

// smpteKey begins every key.
var smpteKey = []byte("\x06\x0e\x2b\x34")

// tsKLV finds KLV in MPEG-TS, synchronous or not (MISB ST 1402). Senders differ in how they describe
// it, so any stream of either type is read, and its key and checksum say what it is.
type tsKLV struct {
	log     *telemetry.Log
	packets map[uint16][]byte // of each such stream's unfinished PES packet, by PID
}

func (k *tsKLV) follow(table *astits.PMTData) {
	before := k.packets
	k.packets = map[uint16][]byte{}
	for _, stream := range table.ElementaryStreams {
		if stream.StreamType == astits.StreamTypePrivateData || stream.StreamType == astits.StreamTypeMetadata {
			k.packets[stream.ElementaryPID] = before[stream.ElementaryPID]
		}
	}
}

// takeKLV takes a packet that is not the video's.
func (d *demuxer) takeKLV(pid uint16, begins bool, p []byte) {
	packets, followed := d.klv.packets[pid]
	switch {
	case !followed:
		return
	case begins && bytes.Contains(p, smpteKey):
		packets = nil
	case begins, len(packets) == 0, len(packets) > mostKLV: // sound may be of the same type
		d.klv.packets[pid] = nil
		return
	}
	d.klv.packets[pid] = append(packets, p...)
	parsed, err := astits.NewDemuxer(context.Background(), bytes.NewReader(d.klv.packets[pid]), astits.DemuxerOptPacketSize(tsPacket)).NextData()
	if err != nil || parsed.PES == nil { // as it is until the last of it has come
		return
	}
	stamp, header := d.unit.PTS, parsed.PES.Header // with no time of its own, it is of the picture that it follows
	if clock := d.clock; header.OptionalHeader != nil && header.OptionalHeader.PTS != nil {
		stamp = fromTicks(clock.unwrap(header.OptionalHeader.PTS.Base, 33))
	}
	d.klv.log.KLV(time.Now(), stamp, withoutCells(parsed.PES.Data))
}

// withoutCells unwraps synchronous KLV. ffmpeg copies that without its cells, so the first key tells whether there are any.
func withoutCells(data []byte) (klv []byte) {
	if bytes.HasPrefix(data, smpteKey) {
		return data
	}
	for {
		var cell substructs.MetadataAUCell
		n, err := cell.Unmarshal(data)
		if err != nil {
			return klv
		}
		klv, data = append(klv, cell.AUCellData...), data[n:]
	}
}

// rtpKLV reads a session's stream of KLV (RFC 6597).
type rtpKLV struct {
	media    *description.Media // nil if it has none
	kind     uint8
	decoder  rtpklv.Decoder
	gathered int
}

func klvOf(session *description.Session) (k rtpKLV) {
	var f *format.KLV
	if k.media = session.FindFormat(&f); k.media != nil {
		k.kind = f.PayloadType()
	}
	return k
}

// takeKLV takes a packet that is not the video's. Its clock is another, so it is taken to be of the picture that it follows.
func (v *rtpVideo) takeKLV(p *rtp.Packet) {
	k := &v.klv
	if k.media == nil || p.PayloadType != k.kind {
		return
	}
	if k.gathered += len(p.Payload); k.gathered > mostKLV {
		k.decoder, k.gathered = rtpklv.Decoder{}, len(p.Payload)
	}
	if klv, err := k.decoder.Decode(p); err == nil {
		k.gathered = 0
		v.ts.klv.log.KLV(time.Now(), v.ts.unit.PTS, klv)
	}
}
