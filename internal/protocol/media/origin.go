package media

import (
	"slices"

	"github.com/steadycast/steadycast/internal/base/units"
)

// Basis is what a timeline's timestamps, and so its frames' ages, are measured from.
type Basis uint8

// The bases. The zero value claims the least.
const (
	// FromArrival is when a picture reached the first of our programs. How old it was by then is not known.
	FromArrival Basis = iota
	// FromCapture is when it was taken.
	FromCapture
	// FromPlayback is when it was played from a recording.
	FromPlayback
)

var basisWords = [...]string{"arrival", "capture", "recorded"}

func (b Basis) String() string { return basisWords[b] }

// MarshalText implements encoding.TextMarshaler.
func (b Basis) MarshalText() ([]byte, error) { return []byte(b.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler. A basis that this version does not know proves nothing.
func (b *Basis) UnmarshalText(text []byte) error {
	*b = Basis(max(0, slices.Index(basisWords[:], string(text))))
	return nil
}

// Origin is who published a frame. The zero Origin says that this is not known.
type Origin struct {
	Run   uint32 // the frame's timeline
	Basis Basis
	Name  string // in the publisher's token
}

// MaxName is the most bytes of a publisher's name that are passed on. OpenID Connect allows a subject no more.
const MaxName = 255

// Rival says whether another publisher is sending under a camera's name, and is not shown.
type Rival struct {
	Sending bool
	Name    string // in its token, if that is known
	Unknown bool   // none is known to be, but there lately was one, or a silent relay or edge may have one
}

// AdoptRival takes word of a second publisher, or of none. It stands for toldFor unless told again.
func (c *Camera) AdoptRival(now units.Instant, r Rival) { c.rival, c.rivalAt = r, now }

// DoubtRival is for a change of publisher. What was known of a second no longer is.
func (c *Camera) DoubtRival() { c.rival = Rival{Unknown: c.rival.Unknown || c.rival.Sending} }

// Rival returns what is known of a second publisher.
func (c *Camera) Rival(now units.Instant) Rival {
	if now.Sub(c.rivalAt) >= toldFor || !c.rival.Sending {
		return Rival{Unknown: c.rival.Unknown || c.rival.Sending}
	}
	return c.rival
}

// Description is what lists say of a camera's video. The zero Description claims nothing.
type Description struct {
	Basis     Basis  `json:"basis"`
	Publisher string `json:"publisher,omitempty"`
	Contested bool   `json:"contested,omitempty"`
	Rival     string `json:"rival,omitempty"`
	// Resting says that it sends no video until somebody watches.
	Resting bool `json:"resting,omitempty"`
}

// Description returns the camera's.
func (c *Camera) Description(now units.Instant) Description {
	rival := c.Rival(now)
	return Description{Basis: c.Basis, Publisher: c.Publisher, Contested: rival.Sending, Rival: rival.Name, Resting: c.Tracks[Base].Rung(now).Resting}
}
