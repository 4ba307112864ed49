package session

import "github.com/steadycast/steadycast/internal/base/units"

// Loop is one of several Servers that are one relay between them. Each carries some of the
// sessions, and a shell may call all of them at once, each from a goroutine of its own.
//
// Those calls only carry video. Whatever concerns the relay as a whole waits for Control.
// Any Loop may send on or close any session, and its shell passes that on to the one that carries it.
type Loop interface {
	Server
	// Control runs f, which may call anything, or if f is nil does what has waited.
	// No other Loop may be in any call meanwhile. Advance follows.
	Control(now units.Instant, f func(now units.Instant))
	// ControlDue returns when Control must be called for what is waiting. Ask after each Advance.
	ControlDue() units.Instant
	// Place returns the number of the Loop whose Admit is to judge an offer. Both are called within one Control.
	Place(request Request) int
}
