package archive

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"
)

// A frame's time is an estimate unless its camera's clock is trusted. What is proved is when it reached the agent, since it
// was filmed no later. A piece's file has that for each frame, and its name has what a list needs.

// LeastSilence is longer than any wait for a frame that is not called a silence.
const LeastSilence = 200 * time.Millisecond

// Arrivals is what a piece's name says of when its frames reached the agent. It is zero if its recorder stored none.
type Arrivals struct {
	// Last is when the last of them did.
	Last time.Time
	// Silences are periods in which no frame arrived, in order. None ends after Last, and the first may be from before the piece.
	Silences []Period
	// Over is a length beyond which none is left out.
	Over time.Duration
	// Untimed says that its source has no timestamps, so a gap between its frames' times proves nothing.
	Untimed bool
}

func (a Arrivals) stored() bool { return !a.Last.IsZero() }

// NewPeriod returns the one from a time until just before another.
func NewPeriod(from, to time.Time) Period { return period(from, to) }

// Length returns how long it lasts.
func (p Period) Length() time.Duration { return p.To.Sub(p.From.Time) }

func (p Period) overlaps(other Period) bool {
	return p.To.After(other.From.Time) && other.To.After(p.From.Time)
}

// KeepSilences leaves out those that are no longer than some length, unless a hole lies in them.
func (p *Piece) KeepSilences(over time.Duration) {
	a := &p.Arrivals
	a.Over = max(a.Over, over)
	a.Silences = slices.DeleteFunc(slices.Clone(a.Silences), func(s Period) bool { return s.Length() <= over && !p.hasHoleIn(s) })
}

func (p Piece) hasHoleIn(silence Period) bool {
	return p.Cause == Source && p.gap().overlaps(silence) ||
		slices.ContainsFunc(p.Flaws, func(f Flaw) bool { return f.Cause == Source && p.timeOf(f).overlaps(silence) })
}

// A name ends with one more field of a flaw's shape: came1.FLAGS.SILENCES-LAST-OVER. LAST is in milliseconds since 1970,
// so a reader that does not know this field takes it for a flaw that begins decades after its piece, and lists nothing of it.
// That reader knows no Doubt either. So each is written as a Loss, and FLAGS has its place: 0 for the gap, and from 1 for the flaws.
const (
	arrivalsField  = "came1"
	timed, untimed = "t", "u"
	// longestStem leaves room in a file's name for the longest ending, as it is being written.
	longestStem = 255 - len(asideSuffix+".new")
)

// stem returns its name with no ending. Where that would be too long, it leaves out the shortest silences, and says so by Over.
func (p Piece) stem() string {
	if !p.Arrivals.stored() {
		return p.stemWithoutArrivals()
	}
	plain, flags := p.doubtsAsLosses()
	fields, a := plain.fields()+"_"+p.keyPrefix(), p.Arrivals
	for {
		if stem := fields + a.field(flags); len(stem) <= longestStem {
			return stem
		}
		if len(a.Silences) == 0 {
			return p.stemWithoutArrivals()
		}
		worth := func(s Period) time.Duration {
			if p.hasHoleIn(s) {
				return s.Length() + MaxPieceLength
			}
			return s.Length()
		}
		least := slices.MinFunc(a.Silences, func(x, y Period) int { return cmp.Compare(worth(x), worth(y)) })
		a.Over = max(a.Over, least.Length())
		a.Silences = slices.DeleteFunc(slices.Clone(a.Silences), func(s Period) bool { return s == least })
	}
}

// HasRoomFor reports whether its name could take so many more flaws, and a silence, beside the silences that its holes lie in.
func (p Piece) HasRoomFor(flaws int) bool {
	const flaw, silence = len("_source-10000-10000"), len(".ffff.ffff")
	p.KeepSilences(1<<63 - 1)
	p.Arrivals.Over = MaxPieceLength
	return len(p.Flaws)+flaws <= MaxFlaws && len(p.fields()+"_"+p.keyPrefix()+p.Arrivals.field(timed))+flaws*flaw+silence <= longestStem
}

func (p Piece) doubtsAsLosses() (plain Piece, flags string) {
	flags = timed
	if p.Arrivals.Untimed {
		flags = untimed
	}
	p.Flaws = slices.Clone(p.Flaws)
	for place, cause := range p.causes() {
		if *cause == Doubt {
			*cause, flags = Loss, flags+strconv.Itoa(place)
		}
	}
	return p, flags
}

func (p *Piece) causes() []*Cause {
	all := []*Cause{&p.Cause}
	for i := range p.Flaws {
		all = append(all, &p.Flaws[i].Cause)
	}
	return all
}

// field has the silences from the last to the first, in hexadecimal milliseconds: how long before the next each ended, and its length.
func (a Arrivals) field(flags string) string {
	text, next := fmt.Appendf(nil, "%s.%s", arrivalsField, flags), a.Last
	for _, s := range slices.Backward(a.Silences) {
		text = fmt.Appendf(text, ".%x.%x", next.Sub(s.To.Time).Milliseconds(), s.Length().Milliseconds())
		next = s.From.Time
	}
	return string(fmt.Appendf(text, "-%d-%d", a.Last.UnixMilli(), a.Over.Milliseconds()))
}

// readArrivals takes that field from the end of its flaws, if it is there. A malformed one gives a piece whose Key is another.
func (p *Piece) readArrivals() {
	if len(p.Flaws) == 0 {
		return
	}
	field := p.Flaws[len(p.Flaws)-1]
	parts := strings.Split(string(field.Cause), ".")
	if len(parts) < 2 || parts[0] != arrivalsField {
		return
	}
	p.Flaws = append([]Flaw(nil), p.Flaws[:len(p.Flaws)-1]...)
	p.Arrivals = Arrivals{Last: time.UnixMilli(field.From.Milliseconds()).UTC(), Over: field.To, Untimed: strings.HasPrefix(parts[1], untimed)}
	for place, cause := range p.causes() {
		if strings.Contains(parts[1], strconv.Itoa(place)) {
			*cause = Doubt
		}
	}
	at := p.Arrivals.Last
	back := func(hex string) time.Time {
		ms, _ := strconv.ParseUint(hex, 16, 40)
		at = at.Add(-time.Duration(ms) * time.Millisecond)
		return at
	}
	for numbers := parts[2:]; len(numbers) >= 2; numbers = numbers[2:] {
		to := back(numbers[0])
		p.Arrivals.Silences = slices.Insert(p.Arrivals.Silences, 0, period(back(numbers[1]), to))
	}
}
