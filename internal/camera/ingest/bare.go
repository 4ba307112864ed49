package ingest

import (
	"bytes"
	"cmp"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h265"

	"github.com/steadycast/steadycast/internal/camera/container"
	"github.com/steadycast/steadycast/internal/protocol/codec/avc"
)

// A bare stream has start codes, and no container. It has no timestamps either, so its pictures are counted at the rate that it states.

// bareCodec knows a stream by its first unit.
func bareCodec(start []byte) Codec {
	unit, ok := bytes.CutPrefix(bytes.TrimPrefix(start, []byte{0}), []byte(startCode))
	if !ok {
		unit, ok = bytes.CutPrefix(start, []byte(startCode))
	}
	switch {
	case !ok || len(unit) < 2:
		return ""
	case unit[0]&0x9f == 7, unit[0] == 9: // an SPS, or a delimiter
		return H264
	case unit[0] == 6 && unit[1] == 5: // x264's settings
		return H264
	case (unit[0] == 0x40 || unit[0] == 0x46) && unit[1] == 1:
		return H265
	}
	return map[byte]Codec{0xb3: MPEG2, 0xb0: MPEG4}[unit[0]]
}

// bareVideo cuts one into pictures. Each is known to have ended only as the next begins.
type bareVideo struct {
	assembler
	rest     []byte
	searched int  // so much of rest has no further start code
	sliced   bool // it has some of a picture
	came     time.Time

	headings stamper
	step     time.Duration
	stamp    time.Duration
}

// readBare takes no codec if the stream is H.264 or H.265 that was joined between keyframes.
func (s *Stream) readBare(codec Codec, next pieces) error {
	const betweenPictures = 8 * time.Millisecond
	v := bareVideo{assembler: s.assembler(), step: assumedStep}
	v.codec = codec
	if last := s.config.Port.lastBare(); codec == "" && last != nil { // some encoders write their parameter sets only once
		v.track = track{codec: last.codec, sets: last.sets, references: last.references}
	}
	defer s.config.Port.keepBare(&v.track)
	s.beginFormat(&container.Format{Container: container.Bare, Unordered: true})
	for {
		p, err := next()
		if p.lost {
			v.rest, v.searched, v.sliced, v.lost = nil, 0, false, true
		}
		v.write(p.data, s.arrived)
		if err == nil {
			continue
		}
		if s.life.Err() == nil && !s.finishing.Load() || time.Since(v.came) > betweenPictures { // or we may have hung up in the middle of it
			v.picture(v.rest, v.came)
		}
		return err
	}
}

func (v *bareVideo) write(data []byte, now time.Time) {
	const telling = len(startCode) + 3
	before := len(v.rest)
	v.rest = append(v.rest, data...)
	if v.codec == "" && !v.join() {
		return
	}
	for {
		at := bytes.Index(v.rest[v.searched:], []byte(startCode))
		if at < 0 {
			v.searched = max(v.searched, len(v.rest)-len(startCode))
			break
		}
		v.searched += at
		if len(v.rest)-v.searched < telling {
			break
		}
		begins, slice := v.classify(v.rest[v.searched+len(startCode):])
		if begins && v.sliced {
			end := v.searched
			if v.codec == H264 || v.codec == H265 { // their start codes may have a third zero, and no unit ends with one
				end = len(bytes.TrimSuffix(v.rest[:end], []byte{0}))
			}
			if end > before {
				v.came = now
			}
			v.picture(v.rest[:end], v.came)
			v.rest, v.searched, v.sliced, before = v.rest[end:], v.searched-end, false, before-end
		}
		v.searched, v.sliced = v.searched+len(startCode), v.sliced || slice
	}
	if len(data) > 0 {
		v.came = now
	}
	if len(v.rest) > MaxUnit {
		v.rest, v.searched, v.sliced = nil, 0, false
		v.omit(tooLarge)
	}
}

// join reads away all before the first parameter sets, and reports whether those have come.
func (v *bareVideo) join() bool {
	const longestStart = 5
	at := firstSet(v.rest)
	if at < 0 {
		v.rest = v.rest[max(0, len(v.rest)-longestStart):]
		return false
	}
	v.rest = v.rest[at:]
	v.codec = bareCodec(v.rest)
	return v.codec != ""
}

// classify takes what follows a start code. It reports whether that may begin a picture, and whether it has some of one.
func (v *bareVideo) classify(unit []byte) (begins, slice bool) {
	const lastSlice, sequence, group, vop = 0xaf, 0xb3, 0xb8, 0xb6
	switch v.codec {
	case H264:
		slice = unit[0]&0x1f == 1 || unit[0]&0x1f == 5
		return slice && unit[1]&0x80 != 0 || v.precedesPicture(unit), slice
	case H265:
		base := unit[0]&1|unit[1]>>3 == 0
		slice = h265.NALUType(unit[0]>>1&0x3f) <= h265.NALUType_CRA_NUT
		return base && (slice && unit[2]&0x80 != 0 || v.precedesPicture(unit)), slice
	case MPEG2:
		return unit[0] == 0 || unit[0] == sequence || unit[0] == group, unit[0] > 0 && unit[0] <= lastSlice
	}
	return true, unit[0] == vop
}

// picture takes one, and when its last byte came. A second field has the first one's timestamp.
func (v *bareVideo) picture(data []byte, came time.Time) {
	if at := bytes.Index(data, []byte(startCode)); at > 1 { // the end of a unit whose start was lost
		data, v.lost = data[at:], true
	}
	if v.codec == "" || len(data) == 0 {
		return
	}
	if rate := statedRate(v.codec, data[:min(len(data), 4096)]); rate >= 1 && rate <= 240 {
		v.step = time.Duration(float64(time.Second) / rate)
	}
	v.headings.last = v.headings.headingAfter(v.headings.last, v.codec, data)
	if !v.headings.last.completes && v.begun {
		v.stamp += v.step
	}
	v.whole(Unit{Data: bytes.Clone(data), PTS: v.stamp, DTS: v.stamp, Untimed: true, Counted: true, Unmarked: true, Came: came})
}

// statedRate returns the pictures a second that some parameter sets give, or 0.
func statedRate(codec Codec, start []byte) (rate float64) {
	for unit := range bytes.SplitSeq(start, []byte(startCode)) {
		switch sps := new(h265.SPS); {
		case len(unit) < 5:
		case codec == H264 && avc.ParseSPS(unit) != nil:
			rate = cmp.Or(rate, avc.ParseSPS(unit).FPS())
		case codec == H265 && sps.Unmarshal(unit) == nil:
			rate = cmp.Or(rate, sps.FPS())
		case codec == MPEG2 && unit[0] == 0xb3: // H.262 Table 6-4
			rate = [16]float64{1: 24 / 1.001, 24, 25, 30 / 1.001, 30, 50, 60 / 1.001, 60}[unit[4]&0xf]
		}
	}
	return rate
}

func (p *Port) lastBare() *track {
	if p == nil {
		return nil
	}
	return p.bare.Swap(nil)
}

// keepBare takes a stream that has ended, for the next that has no parameter sets.
func (p *Port) keepBare(t *track) {
	if p != nil && t.begun && (t.codec == H264 || t.codec == H265) {
		p.bare.Store(t)
	}
}

// firstSet returns where H.264's SPS or H.265's VPS begins, or -1.
func firstSet(data []byte) int {
	at := -len(startCode)
	for unit := range bytes.SplitSeq(data, []byte(startCode)) {
		if at >= 0 && len(unit) > 1 && (unit[0]&0x9f == 7 || string(unit[:2]) == "\x40\x01") {
			return len(bytes.TrimSuffix(data[:at], []byte{0}))
		}
		at += len(startCode) + len(unit)
	}
	return -1
}

// bareSlices returns how many predicted slices of H.264 or H.265 some bytes have, or -1 if they are of another format.
func bareSlices(data []byte) (slices int) {
	if container.BeginsContainer(data) {
		return -1
	}
	for unit := range bytes.SplitSeq(data, []byte(startCode)) {
		if unit = bytes.TrimRight(unit, "\x00"); bytes.Contains(unit, []byte{0, 0, 0}) || bytes.Contains(unit, []byte{0, 0, 2}) { // no NAL unit has those
			return -1
		}
	}
	_, data, _ = bytes.Cut(data, []byte(startCode))
	for unit := range bytes.SplitSeq(data, []byte(startCode)) {
		switch {
		case len(unit) < 2:
		case unit[0]&0x80 != 0:
			return -1
		case unit[0]&0x1f == 1, unit[0]&^0x0e == 0 && unit[1] >= 1 && unit[1] <= 7:
			slices++
		case unit[0] != 6 && unit[0] != 9 && unit[0] != 12 && unit[1] != 1: // no SEI, delimiter or filler
			return -1
		}
	}
	return slices
}
