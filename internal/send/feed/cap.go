package feed

import "github.com/steadycast/steadycast/internal/protocol/media"

// Cap returns the highest layer that the viewer has asked for.
func (f *Feed) Cap() media.Layer { return f.view.Cap }
