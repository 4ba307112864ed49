package ingest

import (
	"bytes"
	"slices"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h265"

	"github.com/steadycast/steadycast/internal/camera/intact"
	"github.com/steadycast/steadycast/internal/protocol/codec/avc"
)

// end takes the end of the link.
func (d *demuxer) end() {
	_ = d.stopWaiting() // the programme that waits has a codec that is read
	d.endPicture(len(d.rest) > 0 || d.inHeader || d.left > 0)
}

// endPicture takes the end of the link, and whether that is known to be within a picture.
// A last picture with no mark may be whole, or cut off by the hang-up, and only its bits say which. Those of MPEG-1, -2 and -4
// are left to a decoder, as all their others are. Any other that is not proved whole counts as lost, unless it was we who hung up.
func (a *assembler) endPicture(cutOff bool) {
	if a.open && !a.spoiled && a.read(a.unit.Data).head {
		toDecoder := (a.codec == MPEG2 || a.codec == MPEG4) && !cutOff && a.sourceEnded()
		if toDecoder || a.judge(a.unit.Data) == intact.Whole {
			a.flush(false)
		} else {
			a.loseLast()
		}
	}
	a.end()
}

func (a *assembler) sourceEnded() bool { return a.stream != nil && !a.stream.stopping() }

// loseLast takes the end of the link within a picture.
func (a *assembler) loseLast() {
	if a.sourceEnded() {
		a.omit(unclosedEnd)
	}
}

// endMarked is endPicture for a container that has a mark for each picture, unless its sender has shown otherwise.
func (a *assembler) endMarked() { a.endPicture(!a.misled && a.unmarked == 0) }

// end takes the end of a session.
func (v *rtpVideo) end() {
	v.giveUpMissing()
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.payload.unpack == nil {
		v.ts.end()
	} else {
		v.ts.endMarked()
	}
}

// giveUpMissing passes on the packets that wait for one.
func (v *rtpVideo) giveUpMissing() {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.numbers.release(0)
}

// stopping reports whether the connection is being ended from our side.
func (s *Stream) stopping() bool { return s.finishing.Load() || s.life.Err() != nil }

// isSPS tells, for the codecs that have one, whether a NAL unit is a sequence parameter set that can be read.
var isSPS = map[Codec]func([]byte) bool{
	H264: func(unit []byte) bool { return avc.ParseSPS(unit) != nil },
	H265: func(unit []byte) bool { return new(h265.SPS).Unmarshal(unit) == nil },
}

// hasSPS reports whether anything says how large a picture is.
func (t *track) hasSPS(picture []byte) bool {
	return isSPS[t.codec] != nil && slices.ContainsFunc(t.withSets(picture), isSPS[t.codec])
}

// withSets returns the NAL units of the stream's parameter sets, and then a picture's.
func (t *track) withSets(picture []byte) (units [][]byte) {
	for unit := range bytes.SplitSeq(append(slices.Concat(t.sets...), picture...), []byte(startCode)) {
		if unit = bytes.TrimRight(unit, "\x00"); len(unit) > 0 {
			units = append(units, unit)
		}
	}
	return units
}

// judge tells whether a picture's slices can be read to their ends, and cover it.
func (t *track) judge(picture []byte) intact.Verdict {
	units := t.withSets(picture)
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
