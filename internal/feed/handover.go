package feed

import "github.com/steadycast/steadycast/internal/media"

// StopBeforeKeyframe makes the feed ask for a keyframe and stop just before it,
// or with false takes that back.
func (f *Feed) StopBeforeKeyframe(stop bool) {}

// StoppedBefore returns the keyframe before which the feed has stopped, if it has.
func (f *Feed) StoppedBefore() (media.Layer, media.Timestamp, bool) { return media.NoLayer, 0, false }

// StartAt makes a new feed start with the keyframe before which another stopped.
func (f *Feed) StartAt(layer media.Layer, keyframe media.Timestamp) {}
