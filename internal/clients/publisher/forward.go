package publisher

import (
	"math/rand/v2"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/clients/failover"
	"github.com/steadycast/steadycast/internal/protocol/control"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/send"
	"github.com/steadycast/steadycast/internal/send/upload"
)

// Forwarding is what an edge's relay needs to publish a camera to the cluster.
type Forwarding struct {
	Camera string
	Codec  media.Codec
	// EitherCodec says that the video may change between both.
	EitherCodec bool
	Run         uint32
	Video       *media.Camera
	Relays      []session.Address
	Lateness    send.Lateness
	Rand        *rand.Rand
}

type forwarding struct {
	held       bool // it keeps a session open, and sends nothing
	takingOver bool // it has been released, and has yet to start
	firstEpoch control.Epoch
}

// Forward returns a publisher that has no encoder. It connects at its first Advance, and sends nothing until Release.
// Its owner reads from each session's Sender which layers and keyframes are needed, and advances that as the video grows.
func Forward(f Forwarding, shell session.Shell) *Publisher {
	request := session.Request{Role: session.Publish, Camera: f.Camera, Steered: true, Codec: f.Codec, Layers: media.MaxLayers, Run: f.Run}
	if f.EitherCodec {
		request = withEitherCodec(request)
	}
	lines := failover.New(request, f.Relays, shell, f.Rand)
	lines.Contest()
	return &Publisher{
		shell: shell, lines: lines,
		source: upload.Forwarded(f.Video, f.Run, f.Lateness, f.Rand), forwarding: forwarding{held: true},
	}
}

// Release has a publisher from Forward start, with epochs above the one given. Call Advance after it.
func (p *Publisher) Release(now units.Instant, above control.Epoch) {
	p.forwarding, p.epoch = forwarding{takingOver: true, firstEpoch: above}, above
	p.source.TakeOver(now)
}

// Sender returns that of an open session, or nil.
func (p *Publisher) Sender(id session.ID) *upload.Sender { return p.sender(id) }

// start has a sender carry the video, when no other does.
func (p *Publisher) start(now units.Instant, sender *upload.Sender) {
	if p.takingOver {
		sender.Continue(now, p.epoch)
	} else {
		sender.Start(now, p.epoch)
	}
	p.takingOver = false
}
