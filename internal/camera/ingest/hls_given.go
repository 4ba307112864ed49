package ingest

import (
	"bytes"
	"hash/crc32"
	"io"
	"time"

	"github.com/steadycast/steadycast/internal/camera/hls"
)

// mostGiven pictures of a playlist are remembered: nine minutes' at 30 a second.
const mostGiven = 1 << 14

// given is what a playlist has brought, by which a segment is known again in other bytes.
type given struct {
	sums   []uint32
	count  int
	newest time.Duration
	clock  unwrapper // of MPEG-TS, by then
}

// pictureSum leaves out what a remux may add or move: delimiters, parameter sets and messages.
func pictureSum(u Unit) (sum uint32) {
	if u.Codec != H264 && u.Codec != H265 {
		return crc32.ChecksumIEEE(u.Data)
	}
	for unit := range bytes.SplitSeq(u.Data, []byte(startCode)) {
		const lastSliceOfH264, lastSliceOfH265 = 5, 31
		unit = bytes.TrimRight(unit, "\x00")
		if len(unit) > 0 && (u.Codec == H264 && unit[0]&0x1f <= lastSliceOfH264 || u.Codec == H265 && unit[0]>>1 <= lastSliceOfH265) {
			sum = crc32.Update(sum, crc32.IEEETable, unit)
		}
	}
	return sum
}

func (g *given) add(u Unit) {
	if len(g.sums) < mostGiven {
		g.sums = append(g.sums, 0)
	}
	g.sums[g.count%mostGiven] = pictureSum(u)
	g.count++
}

// compare is hls.Config.Compare.
func (g *given) compare(s *hls.Segment, body io.Reader) (c hls.Content) {
	known := make(map[uint32]bool, len(g.sums))
	for _, sum := range g.sums {
		known[sum] = true
	}
	first := true
	picturesOf(s, body, g.clock, func(u Unit) {
		if first {
			c, first = hls.Content{Given: true, After: u.PTS - g.newest}, false
		}
		c.Given = c.Given && known[pictureSum(u)]
	})
	return c
}

// picturesOf reads a segment by itself, as far as it can be read.
func picturesOf(s *hls.Segment, body io.Reader, clock unwrapper, each func(Unit)) {
	r := &segments{present: s}
	emit := func(u Unit) {
		r.decrypt(&u)
		each(u)
	}
	r.ts.emit, r.mp4.emit, r.webm.emit = emit, emit, emit
	r.ts.clock, r.ts.decrypted, r.mp4.key = clock, s.Key != nil, s.Key
	read := r.ts.readSegment
	if s.MP4 {
		read = r.mp4.read
	} else if s.WebM {
		read = r.webm.read
	}
	if read(bytes.NewReader(s.Init)) == nil {
		_ = read(body)
	}
}

// readSegment reads MPEG-TS that ends with a whole picture.
func (d *demuxer) readSegment(from io.Reader) error {
	for buffer := make([]byte, maxDatagram); ; {
		n, err := from.Read(buffer)
		if failed := d.write(buffer[:n]); failed != nil {
			return failed
		}
		if err == io.EOF {
			defer d.flush(true)
			return d.stopWaiting()
		} else if err != nil {
			return err
		}
	}
}
