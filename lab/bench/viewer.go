package bench

import (
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/clients/playout"
	steered "github.com/steadycast/steadycast/internal/clients/viewer"
	"github.com/steadycast/steadycast/internal/protocol/control"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/protocol/wire"
	"github.com/steadycast/steadycast/internal/transport"
	"github.com/steadycast/steadycast/lab/crowd"
	"github.com/steadycast/steadycast/lab/netem"
	"github.com/steadycast/steadycast/lab/record"
)

const (
	// standbyPing is how often a viewer's standby shows that it is alive.
	standbyPing = time.Second
	// probeGap is the longest that a probe goes without padding.
	probeGap = 100 * time.Millisecond
)

// viewer is a real viewer, and an onlooker at its socket.
//
// In a cluster each relay holds as many standbys as viewers. So where there is
// only one, each viewer keeps a standby on that.
type viewer struct {
	*bench
	index  int
	layer  media.Layer // that it asks for, or that fits its link
	camera *camera
	shell  *crowd.Member
	player session.Machine // nil once it has been turned away

	terms           session.Terms
	seated          bool
	newest          media.Timestamp
	arrived, padded units.Instant // the last packet, and the last padding
	onTop           bool          // the frame now arriving is of its layer
	standby         session.ID
	nextPing        units.Instant

	// These count within the measurement.
	packets, topFrames int
}

func (v *viewer) begin(shell *crowd.Member) session.Machine {
	v.shell, v.nextPing = shell, units.Never
	v.watch(transport.Now(), v.camera.index)
	if v.Foreign != nil {
		v.player = newPlainViewer(shell, v.relays[0], v.camera.spec.Name)
		return v
	}
	if v.Mix != Field {
		v.player = v.steer(shell)
		return v
	}
	spec := v.scenario.Links[v.scenario.Viewers[v.index].Path[0]]
	link := netem.New(spec.Spec, v.start, spec.Seed)
	v.player = crowd.Behind(shell, link.Forward, link.Reverse, v.steer)
	return v
}

func (v *viewer) steer(shell session.Shell) session.Machine {
	player := steered.New(steered.Config{
		Camera: v.camera.spec.Name, Relays: v.relays, Deliver: v.deliver,
		Rand: rand.New(rand.NewPCG(uint64(v.index), 0)),
	}, shell)
	if v.Mix != Field {
		player.Limit(v.layer)
	}
	return player
}

func (v *viewer) watch(now units.Instant, camera int) {
	if at, running := v.timeOf(now); running {
		v.sink.Watch(record.Watch{At: at, Viewer: v.index, Camera: camera})
	}
}

func (v *viewer) deliver(_ units.Instant, f media.Frame, from steered.Source) bool {
	if !playout.Fresh(transport.Now(), f.Captured, 0) {
		return false
	}
	if at, running := v.timeOf(transport.Now()); running {
		v.sink.Deliver(record.Delivery{
			At: at, Viewer: v.index, Relay: v.relayOf(v.shell, from.Session), Session: uint64(from.Session),
			Stamp: uint32(f.Timestamp), Size: units.Bytes(len(f.Data)), Digest: record.Digest(f.Data),
		})
	}
	return true
}

func (v *viewer) Opened(now units.Instant, id session.ID, terms session.Terms) {
	switch {
	case id == v.standby:
		v.nextPing = now
	case v.player != nil:
		if !v.seated && v.Foreign == nil && v.Relays == 1 {
			v.standby = v.shell.Dial(v.relays[0], session.Request{Role: session.Watch, Camera: v.camera.spec.Name, Steered: true, Insist: true, Purpose: session.Standby})
		}
		v.terms, v.seated = terms, true
		v.player.Opened(now, id, terms)
	}
}

func (v *viewer) Closed(now units.Instant, id session.ID, why session.Refusal) {
	switch {
	case id == v.standby || v.player == nil:
		v.nextPing = units.Never
	case why.Reason == session.Busy && !v.seated && v.Relays == 1:
		v.player = nil // it would go to another relay, and is no longer this one's concern
		v.watch(now, record.NoCamera)
	case why.Reason == session.Denied || v.Foreign != nil:
		v.fail(fmt.Errorf("a viewer of %s was refused or cut off: %s", v.camera.spec.Name, why.Detail))
	default:
		v.player.Closed(now, id, why)
	}
}

func (v *viewer) Receive(now, arrived units.Instant, id session.ID, datagram []byte) {
	if id == v.standby || v.player == nil {
		return
	}
	var p wire.Packet
	if !wire.IsRTCP(datagram) && p.Parse(datagram, v.terms.Extensions) == nil {
		v.observe(arrived, id, &p, len(datagram))
	}
	v.player.Receive(now, arrived, id, datagram)
}

// observe notes an RTP packet. On loopback, it arrives in the very system call
// that sends it, and the kernel stamps it then.
func (v *viewer) observe(arrived units.Instant, id session.ID, p *wire.Packet, size int) {
	kind := kindOf(&v.terms, p.PayloadType, p.Payload)
	if at, running := v.timeOf(arrived); running && v.Foreign == nil {
		v.sink.Send(record.Send{
			At: at, Viewer: v.index, Relay: v.relayOf(v.shell, id), Session: uint64(id), Camera: v.camera.index,
			Kind: kind, Stamp: uint32(p.Timestamp), Size: session.Overhead + units.Bytes(size),
		})
	}
	previous := v.arrived
	if v.arrived = arrived; kind == record.Padding {
		v.padded = arrived
	}
	if kind != record.Video {
		return
	}
	measuring := v.measuring(arrived)
	if p.Timestamp != v.newest {
		var sent units.Instant
		v.newest = p.Timestamp
		if sent, v.onTop = v.camera.sentAt(v.layer, p.Payload); v.onTop && measuring {
			v.delays.add(arrived.Sub(sent))
			// A frame's first packet is paced only in a probe, or behind earlier ones.
			if previous < sent && arrived.Sub(v.padded) > probeGap {
				v.unpaced.add(arrived.Sub(sent))
			}
		}
	}
	if measuring {
		v.packets++
		if v.onTop && p.Marker {
			v.topFrames++
		}
	}
}

func (v *viewer) Advance(now units.Instant) units.Instant {
	if v.player == nil {
		return units.Never
	}
	if now >= v.nextPing {
		v.shell.Send(v.standby, control.Ping{Sent: control.StampAt(now)}.Append(nil), nil)
		v.nextPing = now.Add(standbyPing)
	}
	return min(v.player.Advance(now), v.nextPing)
}
