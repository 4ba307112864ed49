// Package player is all that the browser's player decides. It adds to the viewer
// what only a page needs: a way to carry datagrams into it, the last word at the
// screen, and what to tell the inspector. It does no I/O.
//
// web/module compiles it to WebAssembly, and docs/guides/player.md describes the shell around it.
package player

import (
	"cmp"
	"math/rand/v2"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/clients/viewer"
	"github.com/steadycast/steadycast/internal/clients/wall"
	"github.com/steadycast/steadycast/internal/protocol/control"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/protocol/wire"
)

// How often the page is told how things are, and the relay is asked for its view of the link.
const tellEvery, reportEvery = 100 * time.Millisecond, 250 * time.Millisecond

// A player that starts within hopWithin of another's end is the same inspector changing camera.
const hopWithin = 500 * time.Millisecond

// Browser is what a Player may ask of its page. No call may call the Player back.
// One that can open subflows is a session.SubflowDialer too.
type Browser interface {
	session.Sender
	// Dial starts a connection. The Player is then told of each Step, or that it has Ended or been Refused.
	Dial(carrier Carrier, relay session.Address, request session.Request) session.ID
	Close(connection session.ID)
	// Decode takes a frame, whose Data is valid until it returns, and asks Draw before
	// showing it. It returns false if the decoder needs a keyframe first.
	Decode(frame media.Frame) bool
	// Tell says how things are, ten times a second, and at a change of publisher.
	Tell(State)
	// Report hands over a control.Status, as JSON that is valid until it returns.
	Report(status []byte)
}

// Config is what a Player is made from.
type Config struct {
	Camera string
	Relays []session.Address
	Delay  time.Duration // as in viewer.Config
	// Network is shared by the players of a page.
	Network *Network
	Wall    *Wall // likewise; nil if it has none
	Rand    *rand.Rand
}

// Player shows one camera. Call Advance at the start, when it asks, and after any other call but Draw.
type Player struct {
	browser  Browser
	viewer   *viewer.Viewer
	carriers carriers
	screen   screen
	caption  caption
	refusal  caption
	wall     *Wall
	picture  wall.Picture

	layer               media.Layer // of the last frame
	preferred, bearable media.Layer // the highest that the inspector wants, and that the device decodes in time

	mayDelay  bool          // the inspector has agreed to a delayed picture where there is no live one
	distantAt units.Instant // when a relay first blamed distance since then

	heardAt, videoAt units.Instant // when the last datagram came, and the last of video
	tellAt, reportAt units.Instant
	dueAt            units.Instant // what Advance last returned

	timeline, toldTimeline uint32 // of the last frame: now, and when the page was last told
}

// New returns a player that connects at its first Advance.
func New(now units.Instant, c Config, browser Browser) *Player {
	p := &Player{browser: browser, reportAt: units.Never, preferred: media.MaxLayers - 1, bearable: media.MaxLayers - 1}
	p.viewer = viewer.New(viewer.Config{Camera: c.Camera, Relays: c.Relays, Rand: c.Rand, Delay: c.Delay, Lead: toDecode, Deliver: p.deliver}, &p.carriers)
	p.screen.sleep.Woke, p.screen.sleep.Grace = p.viewer.Slept, media.GraceFor(c.Delay)
	p.wall, p.picture.Viewer = cmp.Or(c.Wall, new(Wall)), p.viewer
	p.carriers = carriers{browser: browser, machine: p.viewer, network: c.Network}
	if n := c.Network; n.left != nil && now.Sub(n.leftAt) < hopWithin {
		p.viewer.Succeed(n.left)
	}
	c.Network.left = nil
	return p
}

// Prefer sets the highest layer wanted, and whether the Browser gets Reports.
func (p *Player) Prefer(highest media.Layer, reports bool) {
	p.preferred = highest
	p.viewer.Limit(min(highest, p.bearable, p.picture.Highest()))
	if p.reportAt = units.Never; reports {
		p.reportAt = 0
	}
}

// AllowDelay is viewer.Viewer's.
func (p *Player) AllowDelay(delay time.Duration) {
	p.screen.sleep.Grace = max(p.screen.sleep.Grace, media.GraceFor(delay))
	p.mayDelay = media.GraceFor(delay) > 0
	p.viewer.AllowDelay(delay)
}

// Learn adds relays to those that it may dial.
func (p *Player) Learn(relays []session.Address) { p.viewer.Learn(relays) }

// Close ends all connections, for good.
func (p *Player) Close() {
	p.viewer.Close()
	p.Put(p.carriers.now, Apart, 0)
	p.carriers.network.left, p.carriers.network.leftAt = p.viewer, p.carriers.now
}

// Stepped says how far a connection has got.
func (p *Player) Stepped(now units.Instant, connection session.ID, step Step) {
	p.carriers.stepped(now, connection, step)
}

// Named says what a connection's relay calls itself. It comes with the relay's answer.
func (p *Player) Named(connection session.ID, name session.Address) {
	if _, a := p.carriers.find(connection); a != nil {
		a.name = name
	}
}

// Ended says that a connection has ended, or could not be made.
func (p *Player) Ended(now units.Instant, connection session.ID) {
	p.carriers.ended(now, connection, session.Refusal{Reason: session.Ended}, false)
}

// Refused says that a relay has answered with an HTTP status, an error, and perhaps a better relay or a time to wait.
func (p *Player) Refused(now units.Instant, connection session.ID, status int, detail string, better session.Address, retryAfter time.Duration) {
	const badRequest = 400 // as a relay of another version says of a carrier that it does not know
	p.carriers.ended(now, connection, session.Refusal{Reason: session.ReasonOf(status), Relay: better, Detail: detail, RetryAfter: retryAfter}, status == badRequest)
}

// Receive takes a datagram, which is valid until it returns.
func (p *Player) Receive(now, arrived units.Instant, connection session.ID, datagram []byte) {
	p.heardAt = now
	p.wall.noteWait(now, now.Sub(arrived))
	if kind, body, ok := control.Parse(datagram); ok && kind == control.KindStatus && p.reportAt != units.Never {
		p.browser.Report(body)
	} else if isVideo(datagram) {
		p.videoAt = now
	}
	p.carriers.receive(now, arrived, connection, datagram)
}

func isVideo(datagram []byte) bool { return !wire.IsRTCP(datagram) && !wire.IsPadded(datagram) }

// Advance does what is due, and returns when to call it again.
func (p *Player) Advance(now units.Instant) units.Instant {
	p.carriers.advance(now)
	p.screen.follow(now, p.viewer.Dates())
	p.bearable = p.screen.burden.highest(now, p.layer)
	p.followWall(now)
	p.viewer.Limit(min(p.preferred, p.bearable, p.picture.Highest()))
	next := p.viewer.Advance(now)
	if now >= p.reportAt {
		p.reportAt = now.Add(reportEvery)
		p.viewer.AskForStatus()
	}
	if now >= p.tellAt || p.timeline != p.toldTimeline {
		p.toldTimeline = p.timeline
		p.browser.Tell(p.state(now))
	}
	if now >= p.tellAt {
		p.tellAt = now.Add(tellEvery)
	}
	p.dueAt = max(now, min(next, p.carriers.due(), p.reportAt, p.tellAt))
	return p.dueAt
}

func (p *Player) deliver(now units.Instant, frame media.Frame, from viewer.Source) bool {
	if c := p.carriers.call(from.Session); c != nil {
		c.attempts[0].holes.frame()
	}
	if p.layer, p.timeline = frame.Layer, frame.Origin.Run; !p.browser.Decode(frame) {
		p.screen.undecoded(now)
		return false
	}
	if p.screen.starved(now) {
		p.viewer.TooLateToShow(now, p.screen.decoding+toShow)
	}
	p.screen.cadence.note(frame)
	p.screen.allow(now, frame.Grace)
	return true
}

// Clocks takes a reading of both, so that a sleep is noticed while nothing is drawn. Call it
// before Advance. The wall clock is in Unix nanoseconds, and is read first.
func (p *Player) Clocks(now units.Instant, wall int64) { p.screen.sleep.Read(now, wall) }

// Draw is asked about each decoded frame, at the last moment before it is drawn, and
// reports whether it may be. The clocks are as for Clocks, and credit is the frame's.
func (p *Player) Draw(now units.Instant, wall int64, captured, delivered units.Instant, credit time.Duration) bool {
	return p.screen.draw(now, wall, captured, delivered, credit)
}

// Picture returns what the last frame drawn counts as. Advance may cut that short.
func (p *Player) Picture() Picture {
	moving := p.screen.motion.until.Add(-toFire) // so that a stop has been marked by then
	return Picture{Captured: p.screen.captured, MovingUntil: max(moving, 0), LiveUntil: max(min(p.screen.badge.until, moving), 0)}
}
