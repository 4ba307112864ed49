package session

// MaxPaths is how many paths a session may have side by side, such as one for each of its client's modems.
const MaxPaths = 4

// Path numbers one of them. Both ends use the same number, whatever address the path has at the moment.
type Path uint8

// PathSet has a bit for each.
type PathSet uint8

// With returns the set with one more.
func (s PathSet) With(p Path) PathSet { return s | 1<<p }

// Has reports whether p is in the set.
func (s PathSet) Has(p Path) bool { return s&(1<<p) != 0 }

// Paths is a shell's side of one session that has several. The machine chooses a path for each packet of video.
// What it gives to [Sender.Send] goes on all that are in use, and the far machine gets only the first copy.
type Paths interface {
	// Open returns those that may be sent on, which of them are metered, and on which messages are going unanswered.
	Open() (open, metered, silent PathSet)
	// SendOn is [Sender.Send], on one path.
	SendOn(on Path, head, body []byte)
}
