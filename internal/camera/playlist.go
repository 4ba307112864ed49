package camera

import (
	"slices"

	"github.com/steadycast/steadycast/internal/camera/address"
	"github.com/steadycast/steadycast/internal/camera/ingest"
)

// These lists are those that ffmpeg reads: DASH, its own, and HLS with what package hls does not know.
//
// A playlist's video is not on its spool's tape. But its server keeps the last segments, and each ffmpeg begins some way back in those.

// isList reports whether ffmpeg's name for a format is that of one.
func isList(format string) bool { return slices.Contains([]string{"hls", "dash", "concat"}, format) }

// handOverPlaylist takes a decoder that has crashed, or nil if it had not caught up.
// It reports whether the next spool's may make up for it, by passing over the pictures that have been had.
func (l *line) handOverPlaylist(d *decoder) bool {
	sp := l.spool
	if d == nil || !isList(d.source.track.format) || len(d.source.track.pictures) == 0 || sp.poisoned() {
		return false
	}
	left := &handOver{pictures: d.source.track.pictures, ours: d.counter.ours}
	l.handedOver, sp.owed = &writing{observers: sp.observers, crashes: sp.crashes, owed: true, left: left}, false
	sp.end(errCrashed)
	return true
}

// flush has ffmpeg find the end of a playlist that is silent, and so give the pictures that it holds. It does when it next asks for the list.
func (d *decoder) flush() error {
	if s := d.source; s.remote() && !timed(address.Parse(s.Name).Scheme) {
		d.awaitTimeout()
		return nil
	}
	sp := d.source.spool
	if sp == nil || sp.whole() {
		return nil
	}
	if sp.cutCalls(); d.Pause(ingest.FinishPatience) {
		return ingest.ErrUnread
	}
	return nil
}
