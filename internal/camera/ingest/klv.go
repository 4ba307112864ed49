package ingest

import (
	"bytes"
	"context"
	"errors"
	"regexp"
	"strconv"
	"time"

	"github.com/asticode/go-astits"
	"github.com/bluenviron/gortsplib/v5/pkg/description"
	"github.com/bluenviron/gortsplib/v5/pkg/format"
	"github.com/bluenviron/gortsplib/v5/pkg/format/rtpklv"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/mpegts/substructs"
	"github.com/pion/rtp"

	"github.com/steadycast/steadycast/internal/camera/tap"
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
	sensors sensors
}

func (k *tsKLV) follow(table *astits.PMTData) {
	before := k.packets
	k.packets = map[uint16][]byte{}
	k.sensors.follow(table)
	for _, stream := range table.ElementaryStreams {
		if carriesData(stream) {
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
	case begins && (bytes.Contains(p, smpteKey) || len(d.unfinished[pid]) > 0):
		packets = nil
	case begins: // sound may be of the same type
		d.klv.sensors.hear(time.Now(), pid, false)
		fallthrough
	case len(packets) == 0, len(packets) > mostKLV:
		d.klv.packets[pid] = nil
		return
	}
	d.klv.packets[pid] = append(packets, p...)
	parsed, err := astits.NewDemuxer(context.Background(), bytes.NewReader(d.klv.packets[pid]), astits.DemuxerOptPacketSize(tsPacket)).NextData()
	if err != nil || parsed.PES == nil { // as it is until the last of it has come
		return
	}
	klv, header := d.joinKLV(pid, withoutCells(parsed.PES.Data)), parsed.PES.Header.OptionalHeader
	if len(klv) == 0 || !d.klv.sensors.hear(time.Now(), pid, telemetry.HasDatalink(klv)) {
		return
	}
	if clock := d.clock; header != nil && header.PTS != nil {
		d.klv.log.KLV(time.Now(), fromTicks(clock.unwrap(header.PTS.Base, 33)), klv)
	} else {
		d.klv.log.KLVAfter(time.Now(), d.unit.PTS, klv)
	}
}

// joinKLV returns the packets that some bytes complete, since a packet may go on in the next PES (ISO/IEC 13818-1 §2.12.4).
func (d *demuxer) joinKLV(pid uint16, data []byte) []byte {
	if !bytes.HasPrefix(data, smpteKey) {
		data = append(d.unfinished[pid], data...)
	}
	whole := telemetry.Whole(data)
	if delete(d.unfinished, pid); whole < len(data) && len(data)-whole <= mostKLV && len(d.unfinished) < len(d.klv.packets) {
		if d.unfinished == nil {
			d.unfinished = map[uint16][]byte{}
		}
		d.unfinished[pid] = data[whole:]
	}
	return data[:whole]
}

// withoutCells unwraps synchronous KLV. ffmpeg copies that without its cells, so the first key tells whether there are any.
func withoutCells(data []byte) (klv []byte) {
	if bytes.HasPrefix(data, smpteKey) {
		return data
	}
	for {
		var cell substructs.MetadataAUCell
		n, err := cell.Unmarshal(data)
		if err != nil && klv == nil {
			return data
		} else if err != nil {
			return klv
		}
		klv, data = append(klv, cell.AUCellData...), data[n:]
	}
}

// rtpKLV reads a session's stream of KLV (RFC 6597).
type rtpKLV struct {
	media    *description.Media // nil if it has none
	kind     uint8
	rate     time.Duration // of its clock, in ticks a second
	report   tap.Report
	decoder  rtpklv.Decoder
	gathered int
}

// klvRate finds what the library leaves unread.
var klvRate = regexp.MustCompile(`(?i)smpte336m/([1-9]\d{0,8})`)

func klvOf(session *description.Session, sdp []byte) rtpKLV {
	var f *format.KLV
	k := rtpKLV{media: session.FindFormat(&f), rate: videoClock}
	if k.media != nil {
		k.kind = f.PayloadType()
	}
	if found := klvRate.FindSubmatch(sdp); found != nil {
		rate, _ := strconv.Atoi(string(found[1]))
		k.rate = time.Duration(rate)
	}
	return k
}

// takeKLV takes a packet of that stream. Only the two streams' reports tie its clock to the video's.
func (v *rtpVideo) takeKLV(p *rtp.Packet) {
	v.mu.Lock()
	defer v.mu.Unlock()
	k := &v.klv
	if p.PayloadType != k.kind {
		return
	}
	if k.gathered += len(p.Payload); k.gathered > mostKLV {
		k.decoder, k.gathered = rtpklv.Decoder{}, len(p.Payload)
	}
	if bytes.HasPrefix(p.Payload, smpteKey) && k.gathered == len(p.Payload) { // the library would drop it if another stream had the last number
		k.decoder = rtpklv.Decoder{}
	}
	klv, err := k.decoder.Decode(p)
	if errors.Is(err, rtpklv.ErrMorePacketsNeeded) {
		return
	}
	k.gathered = 0
	switch video, last := v.stream.Link.Heard(), v.ts.unit.PTS; {
	case err != nil:
	case k.report.Arrived.IsZero() || video.Report.Arrived.IsZero():
		v.ts.klv.log.KLVAfter(time.Now(), last, klv)
	default:
		wall := k.report.Wall.Add(time.Duration(int32(p.Timestamp-uint32(k.report.RTP))) * time.Second / k.rate)
		v.ts.klv.log.KLV(time.Now(), last+video.Report.RTP.Sub(video.Origin.Add(last))+wall.Sub(video.Report.Wall), klv)
	}
}
