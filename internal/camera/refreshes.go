package camera

import "github.com/bluenviron/mediacommon/v2/pkg/codecs/h265"

// refreshes finds where an H.265 stream begins a gradual refresh. ffmpeg flags no such picture as a
// keyframe, and x265 marks it by nothing but the parameter sets that it sends before it.
type refreshes struct {
	keyframes int // a stream that has had two refreshes by those, whatever it repeats between them
	since     int // packets, since the last with parameter sets
}

// shortestRefresh is in pictures. Some encoders send their parameter sets with every one.
const shortestRefresh = 8

// anotherSender is the least number of steps that timestamps leap by, if its first keyframe is not to count as a second.
const anotherSender = 30

// begins takes the start of each packet.
func (r *refreshes) begins(packet []byte, key bool) bool {
	if key {
		r.keyframes, r.since = r.keyframes+1, 0
		return false
	}
	for unit := range nalUnits(packet, false) {
		if len(unit) > 0 && h265.NALUType(unit[0]>>1) == h265.NALUType_SPS_NUT {
			since := r.since
			r.since = 0
			return r.keyframes < 2 && since >= shortestRefresh
		}
	}
	r.since++
	return false
}
