package decode

import (
	"fmt"
	"regexp"
	"time"

	"github.com/steadycast/steadycast/internal/camera/ffmpeg"
	"github.com/steadycast/steadycast/internal/camera/source"
	"github.com/steadycast/steadycast/internal/camera/verify"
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
func (d *Decoder) complains(line string) bool {
	return patched.MatchString(line) || (d.Input.Codec != "" || d.turns.Load() > 1) && undecoded.MatchString(line)
}

// heedComplaint takes one, which names no picture. It is not about those that have come out.
func (d *Decoder) heedComplaint() {
	d.awaitVetted() // it may be about any that has gone in
	d.Distrust(verify.DecodingFailed)
}

// verdict reports whether the picture that has just come out may be damaged.
func (d *Decoder) verdict(stamp time.Duration) bool {
	if d.flagged > 0 {
		d.flagged--
		if !d.ExpectsMark(stamp) {
			d.heedComplaint()
		}
	}
	return d.Judge(stamp)
}

// whySilent adds what is known to errSilent. ffmpeg 9 gives no picture of H.265 that is built on a missing one.
func (d *Decoder) whySilent() error {
	why, _, broken := d.LastDoubt()
	if !broken {
		return ffmpeg.ErrSilent
	}
	return fmt.Errorf("%w, while a keyframe was awaited because %s; try %s", ffmpeg.ErrSilent, why, source.KeyframesHelp)
}
