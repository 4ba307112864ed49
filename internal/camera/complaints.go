package camera

import (
	"bytes"
	"regexp"
)

var (
	// What ffmpeg logs of a picture that it has patched, in the words of versions 5.1 to 9.
	patched = regexp.MustCompile(`corrupt decoded frame|error while decoding MB|cu_qp_delta .* is outside|CABAC_MAX_BIN|table is corrupted|slice segment missing|mismatching checksum|error y=\d+ x=`)
	// The same of one that it has left out, or that is built on such. It says so of all before a stream's first keyframe too.
	undecoded = regexp.MustCompile(`Could not find ref|Error parsing NAL unit|undecodable NALU|Error while decoding stream|Decoding error|Error submitting packet to decoder`)
)

// lossLog takes ffmpeg's warnings.
type lossLog struct{ *decoder }

func (l lossLog) Write(text []byte) (int, error) {
	switch {
	case bytes.Contains(text, []byte("RTP: missed")):
		l.lose(untold, packetsMissing)
	case patched.Match(text), (l.decoded.Load() > 0 || l.untimed.Load()) && undecoded.Match(text):
		l.lose(untold, decodingFailed)
	}
	return len(text), nil
}
