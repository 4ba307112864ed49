package publisher

import (
	"github.com/steadycast/steadycast/internal/control"
	"github.com/steadycast/steadycast/internal/media"
	"github.com/steadycast/steadycast/internal/session"
	"github.com/steadycast/steadycast/internal/units"
	"github.com/steadycast/steadycast/internal/upload"
	"github.com/steadycast/steadycast/internal/upload/former"
)

// source is an upload.Source, or a former.Source for as long as that is the default.
type source interface {
	Declare(media.Layer, units.Bitrate)
	Write(units.Instant, media.Frame)
	Explain(units.Instant, media.Timestamp, media.SourceDelay)
}

// uploader is the Sender of either.
type uploader interface {
	Start(units.Instant, control.Epoch)
	Continue(units.Instant, control.Epoch)
	AtRest(units.Instant) bool
	Stop()
	Receive(units.Instant, []byte)
	Advance(units.Instant) units.Instant
	Keyframes() media.LayerSet
	Confirmed() units.Instant
}

type sender struct {
	uploader
	Session session.ID
}

func newSource(c Config) source {
	if c.Estimated {
		return upload.NewSource(c.Codec, c.Rand)
	}
	return former.NewSource(c.Codec, c.Rand)
}

func publish(c upload.Config, from source) *sender {
	if from, ok := from.(*upload.Source); ok {
		return &sender{upload.Publish(c, from), c.Session}
	}
	return &sender{former.Publish(former.Config(c), from.(*former.Source)), c.Session}
}
