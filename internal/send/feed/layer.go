package feed

import "github.com/steadycast/steadycast/internal/protocol/media"

// Layer returns the layer that is being sent, as in Status but for far less.
func (f *Feed) Layer() media.Layer { return f.stream.layer }
