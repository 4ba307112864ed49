package webhook

import "time"

// turnLasts is how long the judge tries an Event alone, and then with each other relay.
const turnLasts = 30 * time.Second

// Turn is a relay's place, from zero, among those that follow a judge. Any of them may be the only
// one that can reach the receiver. They take turns, or one that is down would be called by the whole fleet.
type Turn struct{ Place, Of int }

// HasCome reports whether the relay is to send an Event that has waited for so long.
func (t Turn) HasCome(waited time.Duration) bool {
	return waited >= turnLasts && int(waited/turnLasts-1)%t.Of == t.Place
}
