package player

import (
	"cmp"
	"strings"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/clients/viewer"
	"github.com/steadycast/steadycast/internal/protocol/control"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

// State is how watching is going, and what to say of it.
type State struct {
	Connection     session.ID // that brings the video, or zero
	Relay, Standby session.Address
	Why            control.Why
	Failovers      int
	// Silent says that nothing at all has come for a second, which is an outage and not a crowded link.
	Silent bool
	// Refusal is why no relay will have the player. After Denied it has given up.
	Refusal string
	Denied  bool
	// Headline and Cause stand in place of a picture that does not move. Reduced says why one that moves is not the best, or not live.
	Headline, Cause, Reduced string
	// Notice tells of a change of publisher, or of a Rival.
	Notice string
	Rival  media.Rival
}

var reduced = [...]string{
	control.Starting:    "Measuring your connection",
	control.Link:        "Your connection has no room for more",
	control.Unsteady:    "Your connection keeps failing at higher quality",
	control.Shared:      "Others on your network need the room",
	control.CameraLink:  "No better picture is coming from the camera. Its connection may be full",
	control.Capped:      "You have limited the quality",
	control.LateSource:  "The camera’s own delay leaves no time for more",
	control.TooFar:      "The relay is too far away to bring more in time",
	control.MaybeShared: "Your connection seems full, and may be shared with other viewers",
	control.RelayLink:   "A link between two relays has no room for more",
	control.RelayBusy:   "The relay is too busy to send more",
	control.FarCamera:   "The camera is too far away to bring more in time",
}

var stopped = [...]string{
	control.NoCamera:   "Nothing is coming from the camera.",
	control.Doubted:    "The camera is sending, but its pictures may be damaged, so they are withheld. Its operator’s log says why.",
	control.TooSlow:    "Your connection is too slow to bring the picture in time.",
	control.NoLease:    "The relay cannot hear from you.",
	control.Suspended:  "The relay is too busy to send any video. The picture will come back when it has room.",
	control.FarCamera:  "The camera is too far away to prove that its picture is on time.",
	control.NoCodec:    "This browser cannot decode the camera’s video. Try another, or have the camera send VP8.",
	control.LateSource: "By their timestamps, the camera’s pictures reach the relay too late. The cause is not known.",
	control.TooFar: "The relay is too far away to prove that the picture is live. " +
		"Its operator can set --max-asymmetry, or run a relay nearer you.",
}

const (
	buffering = "Buffering the delayed picture."
	// toDelay is how long a picture that distance keeps from being live may take to come delayed.
	toDelay = 6 * time.Second
	// outage is a silence that no full link explains.
	outage = 2 * time.Second
)

// wordsFor returns nothing for a reason that a later relay may have added.
func wordsFor(words []string, why control.Why) string {
	if int(why) >= len(words) {
		return ""
	}
	return words[why]
}

func (p *Player) state(now units.Instant) State {
	stats := p.viewer.Stats()
	s := State{Relay: stats.Relay, Standby: stats.Standby, Why: stats.Why, Failovers: stats.Failovers, Reduced: wordsFor(reduced[:], stats.Why)}
	if stats.Why == control.Capped && p.preferred == media.MaxLayers-1 {
		s.Reduced = reduced[control.Starting] // the relay has yet to hear that a limit has gone
	}
	if stats.Why == control.Capped && p.bearable < p.preferred {
		s.Reduced = "This device cannot decode more in time"
	}
	if stats.Why == control.Capped && p.picture.Highest() < min(p.preferred, p.bearable) {
		s.Reduced = "Your connection has no room for more beside the small pictures"
	}
	s.Notice, s.Rival = stats.Notice(), stats.Rival
	s.Silent = now.Sub(p.heardAt) >= time.Second
	if c := p.carriers.call(stats.Session); c != nil {
		s.Connection = c.attempts[0].id
	}
	if no := stats.Refusal; no != nil && stats.Relay == "" {
		s.Refusal, s.Denied = cmp.Or(sentence(no.Detail), "No relay can be reached. Still trying."), no.Reason == session.Denied
	}
	if judged := p.screen.badge.freshUntil != 0; judged && now > p.screen.badge.until && now < p.screen.motion.until {
		s.Reduced = "At times the picture may be over 400 ms old"
	}
	known := p.caption.hold(now, cmp.Or(p.refusal.steady(now, s.Refusal, s.Denied), p.knownCause(now, stats)), now < p.screen.motion.until)
	s.Cause = cmp.Or(known, p.symptom(now, stats))
	if stats.GraceRefused {
		s.Cause += " " + viewer.NoDelay
	}
	p.screen.motion.marginal = known != "" && (stats.Why == control.TooFar || stats.Why == control.FarCamera || stats.Why == control.LateSource || stats.Why == control.TooSlow)
	switch unheard := !stats.Answering && now.Sub(p.heardAt) >= outage; {
	case p.picture.Paused() && s.Refusal == "" && !unheard:
		s.Headline, s.Cause = "Paused", "To leave room for the main picture."
	case p.awaitsDelay(now, stats):
		s.Headline, s.Cause = "Connecting", buffering
	case p.screen.motion.until != 0:
		s.Headline = "Picture stopped"
	case known != "" || stats.Answering && stats.Why == control.Undelivered:
		s.Headline = "No picture"
	default:
		s.Headline = "Connecting"
	}
	return s
}

// awaitsDelay reports whether the first picture is about to come delayed, so that distance is nothing to complain of.
func (p *Player) awaitsDelay(now units.Instant, stats viewer.Stats) bool {
	if !p.mayDelay || stats.GraceRefused || !stats.Answering || p.screen.motion.until != 0 {
		return false
	}
	if p.distantAt == 0 && (stats.Why == control.TooFar || stats.Why == control.FarCamera) {
		p.distantAt = now
	}
	isDistance := p.caption.cause == stopped[control.TooFar] || p.caption.cause == stopped[control.FarCamera]
	return isDistance && now.Sub(p.distantAt) < toDelay
}

// knownCause returns why there is no picture, if there is evidence for it.
func (p *Player) knownCause(now units.Instant, stats viewer.Stats) string {
	switch {
	case !stats.Answering:
		return "" // what the relay last said is out of date
	case p.screen.undecodedAt != 0 && now.Sub(p.screen.undecodedAt) < time.Second:
		return "This device is not decoding the video in time. A lower quality may help."
	case stats.Why == control.LateSource && stats.Source != nil:
		if cause, remedy := stats.Source.Explain(); cause != "" {
			return "The camera’s pictures are withheld: " + cause + ". Its operator can " + remedy + "."
		}
	}
	return wordsFor(stopped[:], stats.Why)
}

// symptom says what can be seen, and blames nobody that it cannot be sure of.
func (p *Player) symptom(now units.Instant, stats viewer.Stats) string {
	switch hasMoved := p.screen.motion.until != 0; {
	case stats.Answering && stats.Grace > 0 && !hasMoved && stats.Why != control.Undelivered && now.Sub(p.videoAt) < longestGap:
		return buffering
	case stats.Answering && (hasMoved || stats.Why == control.Undelivered) && now.Sub(p.videoAt) < longestGap:
		return "Frames are arriving late or incomplete."
	case stats.Answering:
		return "Waiting for a fresh frame."
	case !hasMoved:
		return "Reaching a relay."
	case stats.StandbyAnswering:
		return "The relay has stopped answering. Moving to another."
	case now.Sub(p.heardAt) < time.Second: // as on a link that downloads have filled
		return "The relay’s answers are late. Your connection may be full."
	default:
		return "No relay is answering. Your connection may be down."
	}
}

// caption keeps a known cause on the screen through moments in which it is not said,
// as when a relay tries whether a frame would now be on time.
type caption struct {
	cause string
	at    units.Instant
}

func (c *caption) hold(now units.Instant, cause string, moving bool) string {
	const holdFor = 2 * time.Second
	if cause != "" || moving || now.Sub(c.at) >= holdFor {
		c.cause, c.at = cause, now
	}
	return c.cause
}

// steady keeps a refusal on the screen for long enough to read, while relays that are tried in turn each give another.
func (c *caption) steady(now units.Instant, refusal string, final bool) string {
	const toRead = 3 * time.Second
	if refusal == "" {
		return ""
	}
	if final || c.cause == "" || now.Sub(c.at) >= toRead {
		c.cause, c.at = refusal, now
	}
	return c.cause
}

// sentence makes one of a relay's error.
func sentence(words string) string {
	if words == "" {
		return ""
	}
	if first := words[0]; 'a' <= first && first <= 'z' {
		words = string(first-'a'+'A') + words[1:]
	}
	return strings.TrimSuffix(words, ".") + "."
}
