package session

import "github.com/steadycast/steadycast/internal/base/units"

// Loop is one of several Servers that are one relay between them. Each carries some of the
// sessions, and a shell may call all of them at once, each from a goroutine of its own.
//
// Those calls only carry video. Whatever concerns the relay as a whole waits for Control.
// Any Loop may send on or close any session, and its shell passes that on to the one that carries it.
type Loop interface {
	Server
	// Control runs f, or if f is nil does what has waited. No other Loop may be in Control meanwhile,
	// but they go on with their other calls, unless this one has its shell hold them. Advance follows.
	Control(now units.Instant, f func(now units.Instant))
	// ControlDue returns when Control must be called for what is waiting. Ask after each Advance.
	ControlDue() units.Instant
	// HoldAll holds all the other Loops for the rest of a Control, whose f may then call anything.
	// If it reports false, one of them has lost its core, and f must try again in a later Control.
	HoldAll() bool
	// Place returns the number of the Loop to ask next about an offer, beginning with the first. The one that
	// names itself is to Admit it, within the same Control. It may fail as HoldAll does.
	Place(request Request) (loop int, ok bool)
}
