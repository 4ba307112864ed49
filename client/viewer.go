package client

import (
	"errors"
	"fmt"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/clients/viewer"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/protocol/token"
	"github.com/steadycast/steadycast/internal/transport"
)

// WatchConfig says what to watch.
type WatchConfig struct {
	Relays []string // URLs; one is enough
	Camera string
	Token  string
	// OnFrame is given each frame, at most 400 ms after what its Basis names, and after
	// any gap a keyframe first. The frame's Data is valid until it returns. A relay's --max-asymmetry
	// lets through frames whose times, which never rest on it, show more.
	//
	// There is no queue, in which frames could grow old unseen: OnFrame runs
	// on the Viewer's own goroutine, must be quick, and must not call the Viewer.
	OnFrame func(Frame)
	// Delay asks for a delayed picture, whose frames may be so old in place of 400 ms, and are marked Delayed. It is from
	// over 400 ms to 30 s. The relay's --max-delay may allow less, and without that the picture stays live: see [ViewerStats.Delay].
	// It keeps a picture moving from a satellite link or a slow radio, where a live one has none. It is off because the picture
	// is then always nearly that old. Turn it on where live cannot be had. See journal/decisions/clients/a-delayed-picture.md.
	Delay time.Duration
	// ReportsPerSecond is how often the relay is told what has arrived, from 1 to 1000. Zero means 20.
	ReportsPerSecond int
	Carrier          Carrier
	Network          Network
	// Scatter sends the first offer to any of Relays, as one name for them all would, so that a crowd's offers do not all reach
	// one relay. It is off because it mostly costs a redirect, of three round trips. Turn it on where hundreds of Viewers
	// a second open one camera, with the same Relays. See journal/decisions/cluster/zones.md.
	Scatter bool
	// Fallback is where to watch from while the edge that Relays names has failed.
	Fallback Fallback
}

// Viewer watches one camera at a time. Its methods are safe for concurrent use.
type Viewer struct {
	*connection
	machine  *viewer.Viewer
	last     *lastWord
	fallback *fallback // nil if it has none
}

// mostReports is half of what a relay reads of a session each second.
const mostReports = 1000

// Watch starts watching, and returns without waiting for a relay or the camera.
func Watch(c WatchConfig) (*Viewer, error) {
	if c.OnFrame == nil {
		return nil, errors.New("WatchConfig.OnFrame is nil, so the video would go nowhere")
	}
	if err := media.CheckDelay(c.Delay); err != nil {
		return nil, fmt.Errorf("WatchConfig.Delay: %w", err)
	}
	if c.ReportsPerSecond < 0 || c.ReportsPerSecond > mostReports {
		return nil, fmt.Errorf("WatchConfig.ReportsPerSecond is %d; give from 1 to %d, or 0 for the usual", c.ReportsPerSecond, mostReports)
	}
	if err := c.Fallback.check(c.Relays, c.Token); err != nil {
		return nil, fmt.Errorf("WatchConfig.Fallback: %w", err)
	}
	return watch(c, nil, viewer.Baton{})
}

// watch starts a Viewer. shared is its claim on the screen of an edge's Viewer, if it is that one's fallback, and baton is from that Viewer.
func watch(c WatchConfig, shared *claim, baton viewer.Baton) (*Viewer, error) {
	conn, err := open(c.Relays, c.Camera, c.Token, c.Network, c.Carrier)
	if err != nil {
		return nil, err
	}
	last := &lastWord{clock: conn.clock, now: transport.Now, both: bothClocks, shared: shared, show: func(f Frame) {
		conn.endpoint.Pictured()
		c.OnFrame(f)
	}}
	machine := newWatchful(viewer.Config{
		Camera: c.Camera, Relays: conn.relays, Scatter: c.Scatter, ReportsPerSecond: c.ReportsPerSecond, Delay: c.Delay, Rand: newRand(),
	}, keeper{conn.endpoint, conn}, last)
	machine.TakeOver(conn.clock.local(transport.Now()), baton)
	v := &Viewer{connection: conn, machine: machine.Viewer, last: last}
	if len(c.Fallback.Relays) > 0 {
		v.fallback = newFallback(v, c)
		last.shared = &claim{screen: &v.fallback.screen}
		conn.asking.Go(v.fallback.follow)
	}
	conn.start(machine, func() *session.Refusal { return machine.Stats().Refusal })
	return v, nil
}

// keeper is an endpoint that is a session.Keeper.
type keeper struct {
	*transport.Endpoint
	conn *connection
}

func (k keeper) Keep(relay session.Address) {
	k.conn.asking.Go(func() { k.conn.dialer.Keep(k.conn.life, relay) })
}

// Hop leaves the camera for another. No frame of the old one follows. If the
// token is not for the new one, the Viewer stops with [ErrRefused].
func (v *Viewer) Hop(camera string) error {
	if err := token.CheckCamera(camera); err != nil {
		return err
	}
	hop := func() error { return v.do(func(now units.Instant) { v.machine.Hop(now, camera) }) }
	if v.fallback != nil {
		return v.fallback.hop(camera, hop)
	}
	return hop()
}

// RequestKeyframe is for a program that has lost a frame. The next that it is given is a keyframe. It never waits.
func (v *Viewer) RequestKeyframe() {
	v.last.keyframeWanted.Store(true)
	if v.fallback != nil {
		v.fallback.requestKeyframe()
	}
}

// ViewerStats is how watching is going.
type ViewerStats struct {
	Relay, Standby string // URLs; empty while there is none
	Layer          int    // of the last frame; -1 before the first
	// Why says in plain words why there is no picture, or no better one.
	Why           string
	RTT           time.Duration
	Frames, Bytes int64
	Failovers     int
	// Delay is as much of the config's as the relay allows. It is zero for a live picture, and until a relay has said.
	Delay time.Duration
	// Contested says that a second publisher is sending under the camera's name, and
	// is not shown. Rival is the name in its token, if that is known.
	Contested bool
	Rival     string
	// ContestedUnknown says that Contested is false only for want of word: a relay or an edge that could have such a publisher is silent, or there was one a moment ago.
	ContestedUnknown bool
	// Notice says that in plain words, and for 10 s that the publisher has changed. It is usually empty.
	Notice string
	// FellBack says that the edge has failed, and that the rest describes watching from the [Fallback].
	FellBack bool
}

// Stats returns how watching is going, or nothing once the Viewer has stopped.
func (v *Viewer) Stats() ViewerStats {
	var s viewer.Stats
	if v.do(func(units.Instant) { s = v.machine.Stats() }) != nil {
		return ViewerStats{Layer: int(media.NoLayer)}
	}
	if v.fallback != nil {
		return v.fallback.describe(statsOf(s))
	}
	return statsOf(s)
}

func statsOf(s viewer.Stats) ViewerStats {
	var delay time.Duration
	if s.Grace > 0 {
		delay = media.Deadline + s.Grace
	}
	return ViewerStats{
		Relay: string(s.Relay), Standby: string(s.Standby), Layer: int(s.Layer), Why: reason(s),
		RTT: s.RTT, Frames: s.Frames, Bytes: int64(s.Bytes), Failovers: s.Failovers, Delay: delay,
		Contested: s.Rival.Sending, Rival: s.Rival.Name, ContestedUnknown: s.Rival.Unknown, Notice: s.Notice(),
	}
}
