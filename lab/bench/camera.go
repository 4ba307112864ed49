package bench

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/clients/publisher"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/protocol/wire"
	"github.com/steadycast/steadycast/internal/transport"
	"github.com/steadycast/steadycast/lab/crowd"
	"github.com/steadycast/steadycast/lab/record"
	"github.com/steadycast/steadycast/lab/scenario"
	"github.com/steadycast/steadycast/lab/synthetic"
)

const top = media.MaxLayers - 1

// sender is a machine that publishes frames.
type sender interface {
	session.Machine
	WriteFrame(now units.Instant, frame media.Frame)
}

// camera is a synthetic encoder and its publisher. It stands on both sides of
// the publisher, to see what that sends and when.
type camera struct {
	*bench
	session.Shell
	sender
	member  *crowd.Member
	index   int
	spec    *scenario.Camera
	encoder *synthetic.Camera
	terms   map[session.ID]*session.Terms
	newest  [media.MaxLayers]media.Timestamp // as sent

	mu     sync.Mutex
	starts [32 * media.MaxLayers]start // of the last frames
	begun  int
}

// start is when a frame's first packet left. It is known by its last bytes,
// since some servers rewrite every header.
type start struct {
	mark  uint64
	at    units.Instant
	layer media.Layer
}

func markOf(payload []byte) uint64 {
	if len(payload) < 8 {
		return 0
	}
	return binary.BigEndian.Uint64(payload[len(payload)-8:])
}

func (c *camera) begin(shell *crowd.Member) session.Machine {
	c.Shell, c.member, c.encoder, c.terms = shell, shell, synthetic.New(c.spec), map[session.ID]*session.Terms{}
	c.encoder.Advance(transport.Now().Sub(c.start), func(synthetic.Frame) {}) // from before it was switched on
	if c.Foreign != nil {
		c.sender = newPlainPublisher(c, c.relays[0], c.spec.Name, c.encoder.RequestKeyframe)
		return c
	}
	c.sender = publisher.New(publisher.Config{
		Camera: c.spec.Name, Codec: media.VP8, Layers: len(c.spec.Layers), Relays: c.relays,
		RequestKeyframe: c.encoder.RequestKeyframe, MayRest: c.spec.MayRest(), Rand: rand.New(rand.NewPCG(c.spec.Seed, 0)),
	}, c)
	return c
}

func (c *camera) Opened(now units.Instant, id session.ID, terms session.Terms) {
	c.terms[id] = &terms
	c.sender.Opened(now, id, terms)
}

func (c *camera) Closed(now units.Instant, id session.ID, why session.Refusal) {
	if why.Reason == session.Denied || c.Foreign != nil {
		c.fail(fmt.Errorf("%s could not publish: %s", c.spec.Name, why.Detail))
	}
	c.sender.Closed(now, id, why)
}

func (c *camera) Advance(now units.Instant) units.Instant {
	next := c.encoder.Advance(now.Sub(c.start), func(f synthetic.Frame) {
		f.Captured = c.start.Add(f.At)
		if _, running := c.timeOf(f.Captured); running {
			c.sink.Capture(f.Capture(c.index))
			c.WriteFrame(now, f.Frame)
		}
	})
	return min(c.start.Add(next), c.sender.Advance(now))
}

func (c *camera) Send(id session.ID, head, body []byte) {
	c.Shell.Send(id, head, body)
	var p wire.Packet
	terms := c.terms[id]
	if wire.IsRTCP(head) || len(body) == 0 || p.Parse(head, terms.Extensions) != nil {
		return
	}
	now := transport.Now()
	if at, running := c.timeOf(now); running {
		c.sink.Carry(record.Carry{
			At: at, Camera: c.index, From: record.NoRelay, To: c.relayOf(c.member, id), Kind: kindOf(terms, p.PayloadType, body),
			Stamp: uint32(p.Timestamp), Size: session.Overhead + units.Bytes(len(head)+len(body)),
		})
	}
	stream := slices.IndexFunc(terms.Streams, func(s session.Stream) bool { return s.SSRC == p.SSRC })
	layer := media.Layer(media.MaxLayers - len(terms.Streams) + stream) // a lone stream is the top layer
	if stream >= 0 && p.Timestamp != c.newest[layer] {
		c.newest[layer] = p.Timestamp
		c.mu.Lock()
		defer c.mu.Unlock()
		c.starts[c.begun%len(c.starts)] = start{markOf(body), now, layer}
		c.begun++
	}
}

// sentAt returns when the camera sent payload, if that began a frame of that layer.
func (c *camera) sentAt(layer media.Layer, payload []byte) (units.Instant, bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for back := 1; back <= min(c.begun, len(c.starts)); back++ {
		if s := c.starts[(c.begun-back)%len(c.starts)]; s.mark == markOf(payload) && s.layer == layer {
			return s.at, true
		}
	}
	return 0, false
}

func kindOf(terms *session.Terms, payloadType uint8, payload []byte) record.Kind {
	switch {
	case len(payload) == 0:
		return record.Padding
	case payloadType == terms.Formats[media.VP8].RTX:
		return record.Repair
	default:
		return record.Video
	}
}
