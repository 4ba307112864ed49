package pass

import "time"

const (
	// After a keyframe was asked for, the encoder goes on for leastBridge, so that keyframes stay apart. If another request
	// soon ends the passing again, it goes on for four times as long, since each change alters the picture's sharpness.
	leastBridge, longestBridge = 500 * time.Millisecond, 2 * time.Minute
	soon                       = 20 * time.Second
)

// Picture is what a Switch needs to know of one that has been decoded.
type Picture struct {
	At  time.Time
	Nth int // its unit's number
	IDR bool
	// Fit says that the Judge has allowed its unit, and that it is whole, in time and wanted as H.264.
	Fit bool
	// Asked says that a keyframe has been asked for since the picture before.
	Asked bool
	// Encodable says that it has been scaled for the top layer's encoder.
	Encodable bool
}

// Switch chooses, picture by picture, between the source's own frame and the encoder's. The source cannot be asked for a keyframe,
// so the encoder answers a request, and bridges the time until one of the source's. The zero Switch is encoding.
type Switch struct {
	passed  int  // the last unit that was, or 0 if the last picture was not
	asked   bool // for a keyframe, while it passes
	began   time.Time
	askedAt time.Time
	bridge  time.Duration
}

// Passes takes the next picture, and reports whether the source's frame is sent.
func (s *Switch) Passes(p Picture) bool {
	wasPassing, follows := s.passed > 0, s.passed > 0 && p.Nth == s.passed+1
	if s.asked = wasPassing && (s.asked || p.Asked); p.Asked && !wasPassing {
		s.askedAt = p.At
	}
	s.passed = 0
	switch {
	case !p.Fit:
	case p.IDR && wasPassing:
		s.passed, s.asked = p.Nth, false
	case p.IDR && p.At.Sub(s.askedAt) >= max(s.bridge, leastBridge):
		s.passed, s.began = p.Nth, p.At
	case follows && s.asked && p.Encodable:
		if p.At.Sub(s.began) > soon {
			s.bridge = 0
		}
		s.bridge, s.askedAt = min(max(4*s.bridge, leastBridge), longestBridge), p.At
	case follows: // each frame is built on the last
		s.passed = p.Nth
	}
	return s.passed > 0
}

// Settled reports whether the next picture is likely to be passed too, and so need not be scaled for the encoder.
func (s *Switch) Settled() bool { return s.passed > 0 && !s.asked }
