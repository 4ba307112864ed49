package media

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

func (b Basis) String() string { return [...]string{"arrival", "capture", "recorded"}[b] }
