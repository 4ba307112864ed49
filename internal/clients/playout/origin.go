package playout

import "github.com/steadycast/steadycast/internal/protocol/media"

// attribution says which timeline a session's frames are of. No packet of video does, but a relay
// names a timeline in Pongs before its first frame, which is a keyframe.
type attribution struct {
	named   uint32 // by the newest Pong that named any
	playing uint32 // what was named when the last keyframe began, or first since
}

// origin returns a frame's Origin, or false if the clock that would date it is another timeline's.
func (a *attribution) origin(keyframe bool, g *Gate) (media.Origin, bool) {
	if keyframe || a.playing == 0 {
		a.playing = a.named
	}
	if a.playing == 0 || g.time.Timeline == 0 {
		return media.Origin{}, true
	}
	return media.Origin{Run: a.playing, Basis: g.time.Basis}, a.playing == g.time.Timeline
}
