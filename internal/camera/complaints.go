package camera

import (
	"regexp"
	"time"
)

var (
	// What ffmpeg logs of a picture that it has patched, in the words of versions 5.1 to 9.
	patched = regexp.MustCompile(`error while decoding MB|cu_qp_delta .* is outside|CABAC_MAX_BIN|table is corrupted|slice segment missing|mismatching checksum|error y=\d+ x=|` +
		`concealing \d+ DC`) // it marks that picture too, but only after the B-frames that are built on it
	// The same of one that it has left out, or that is built on such. It says so of all before a stream's first keyframe too.
	undecoded = regexp.MustCompile(`Could not find ref|Error parsing NAL unit|undecodable NALU|Error while decoding stream|Decoding error|Error submitting packet to decoder`)
)

const (
	// complaint stands for any of those among the pictures' timestamps.
	complaint = "complaint\n"
	// flagging is said once of each picture that comes out with the decoder's mark on it.
	flagging = "corrupt decoded frame"
)

// complains takes a line of ffmpeg's log.
func (d *decoder) complains(line string) bool {
	return patched.MatchString(line) || (d.source.codec != "" || d.turns.Load() > 1) && undecoded.MatchString(line)
}

// heedComplaint takes one, which names no picture. It is not about those that have come out.
func (d *decoder) heedComplaint() {
	d.awaitVetted() // it may be about any that has gone in
	d.distrust(decodingFailed)
}

// judge reports whether the picture that has just come out may be damaged.
func (d *decoder) judge(stamp time.Duration) (damaged bool) {
	if d.flagged > 0 {
		// The mark says nothing new on those that are built on a missing picture, which all have it: in H.264 after
		// a join, and in H.265 after any loss. If it counted, the last of them would be held against the keyframe.
		codec := d.codec.Load()
		d.mu.Lock()
		expected := d.damage.Known(stamp) && (codec == "hevc" || codec == "h264" && d.doubt == joinedLate)
		d.mu.Unlock()
		if d.flagged--; !expected {
			d.heedComplaint()
		}
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.damage.Picture(stamp) || d.uncounted.Load()
}

// distrust says that any picture which is in the decoder may be damaged.
func (d *decoder) distrust(why doubt) {
	d.lose(0, why)
	d.mu.Lock()
	defer d.mu.Unlock()
	d.damage.Distrust()
}
