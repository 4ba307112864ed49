package ingest

import (
	"bytes"
	"slices"

	"github.com/steadycast/steadycast/internal/camera/intact"
)

// end takes the end of the link. A last picture with no mark may be whole, or cut off by the hang-up, and only its bits say which.
// If they cannot, and it was the source that hung up, the picture counts as lost.
func (d *demuxer) end() {
	if d.open && !d.spoiled && d.read(d.unit.Data).head {
		cutOff := len(d.rest) > 0 || d.inHeader || d.left > 0
		switch verdict := d.judge(d.unit.Data); {
		case verdict == intact.Whole:
			d.flush(false)
		case verdict == intact.Unknown && !cutOff && d.stream != nil && !d.stream.stopping():
			d.omit(unclosedEnd)
		}
	}
	d.assembler.end()
}

// end takes the end of a session. Only MPEG-TS can leave a whole picture without its mark.
func (v *rtpVideo) end() {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.payload.unpack == nil {
		v.ts.end()
	}
}

// stopping reports whether the connection is being ended from our side.
func (s *Stream) stopping() bool { return s.finishing.Load() || s.life.Err() != nil }

// judge tells whether a picture's slices can be read to their ends, and cover it.
func (t *track) judge(picture []byte) intact.Verdict {
	var units [][]byte
	for unit := range bytes.SplitSeq(append(slices.Concat(t.sets...), picture...), []byte(startCode)) {
		if unit = bytes.TrimRight(unit, "\x00"); len(unit) > 0 {
			units = append(units, unit)
		}
	}
	var checker intact.Checker
	check := map[Codec]func([][]byte) intact.Verdict{H264: checker.H264, H265: checker.H265}[t.codec]
	if check == nil {
		return intact.Unknown
	}
	if check(units) == intact.Whole {
		return intact.Whole
	}
	return check(units) // a Checker calls the first untidy end broken, and the second unknown, since it may be the encoder's habit
}
