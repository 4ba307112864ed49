package webhook

import "time"

const (
	// copiedAfter is how long an Event waits for the others to copy it, or they could not follow it up if its sender died.
	// That is two of their rounds, since one may be late.
	copiedAfter = 2500 * time.Millisecond
	// By deliveredAfter, a judge that reaches the receiver has sent an Event, and its followers have heard so.
	deliveredAfter = 2 * copiedAfter
	// turnLasts is how long the judge tries an Event alone, and then with each other relay.
	turnLasts = 30 * time.Second
)

// Waiting is how an Event that has yet to be delivered stands at one relay.
type Waiting struct {
	For           time.Duration // since it became its camera's first
	Backlog       time.Duration // since its camera last had none waiting
	DeliveredLast bool          // the latest Event to be delivered, of any camera, was sent by this relay
}

// Copied reports whether the judge is to send it.
func (w Waiting) Copied() bool { return w.For >= copiedAfter }

// Turn is a relay's place, from zero, among those that follow a judge. Any of them may be the only
// one that can reach the receiver. They take turns, or one that is down would be called by the whole fleet.
type Turn struct{ Place, Of int }

// HasCome reports whether it is the relay's turn at an Event that has waited for so long.
func (t Turn) HasCome(waited time.Duration) bool {
	return waited >= turnLasts && int(waited/turnLasts-1)%t.Of == t.Place
}

// Sends reports whether the relay is to send an Event. The last to have reached the receiver need not wait for its turn again.
func (t Turn) Sends(w Waiting) bool {
	return t.HasCome(w.For) || w.DeliveredLast && w.Copied() && w.Backlog >= deliveredAfter
}
