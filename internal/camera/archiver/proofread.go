package archiver

import (
	"cmp"
	"os"
	"slices"
	"time"

	"github.com/steadycast/steadycast/internal/archive"
	"github.com/steadycast/steadycast/internal/camera/verify"
)

// Every picture starts unchecked. The live decoder may vouch for it while it is queued. Otherwise the writer reads it to its
// end as it puts it in a piece. If there is no time for that, the piece is noted as unread before any of those bytes are written.
// So is every piece of a codec that only a decoder can check, which is decoded once it is finished.

// agentsAllowance is in cores. It keeps an agent's writer from falling behind a source that is too heavy to read.
const agentsAllowance = 0.5

// check reports whether a unit that has just been given a piece lacks a part.
func (a *Archiver) check(reader *verify.Proofreader, u unit, d *draft) (broken bool) {
	if a.Unchecked || u.reencoded {
		return false
	}
	if !verify.ReadWhole(string(u.Codec)) {
		if verify.NeedsDecoder(string(u.Codec)) && !d.Unchecked {
			d.Unchecked = true
			_ = a.disk.noteUnread(d.Piece) // if that fails, it is noted as it is saved
		}
		return false
	}
	if u.checked && !reader.Wary() || d.Unchecked {
		reader.Skim(u.Unit)
		return false
	}
	read := func() { broken = reader.Broken(u.Unit) }
	allowance, begins := a.allowance(), len(d.sizes) == 0
	switch {
	case u.Segmented || u.Untimed || d.Keyless: // these cannot be read later, or no decoder ever vouches for them
		read()
	case u.decoding: // its decoder is a frame or two behind, and has cores of its own
		read()
	case allowance.Spend(read, begins):
	case a.disk.noteUnread(d.Piece) == nil:
		d.Unchecked = true
		reader.Skim(u.Unit)
	default:
		read()
	}
	return broken
}

func (a *Archiver) allowance() *verify.Allowance {
	if a.fleet != nil {
		return a.fleet.allowance.Load()
	}
	return a.ownAllowance
}

// vouch takes a picture that the live decoder has found whole. The lock is held.
func (a *Archiver) vouch(connection int, ticks int64) {
	const mostBehind = 256
	a.vouchedAt = time.Now()
	for i := len(a.queue) - 1; i >= max(0, len(a.queue)-mostBehind); i-- {
		if u := &a.queue[i]; u.connection == connection && u.ticks == ticks && !u.verdict {
			u.checked = true
			return
		}
	}
}

// mostAmendable is for how many finished pieces of a connection a late verdict is heeded.
const mostAmendable = 3

// amendable is a finished piece, with the timestamps that its frames came with, from its first keyframe on.
type amendable struct {
	archive.Piece
	stamps    []time.Duration
	malformed []int // the frames that have been found so since
}

func amendableOf(d *draft) *amendable {
	p := &amendable{Piece: d.Piece}
	for _, lookup := range d.lookups[max(0, slices.IndexFunc(d.frames, func(f archive.Frame) bool { return f.Key })):] {
		p.stamps = append(p.stamps, lookup.Stamp)
	}
	return p
}

// condemn takes the timestamp of a picture that the live decoder has found to be malformed.
func (c *cutter) condemn(stamp time.Duration) {
	if d := c.open; d != nil && stamp+c.rebase >= d.first-ms && stamp+c.rebase <= c.newest+ms {
		if at := stamp + c.rebase - d.first; !d.listsLoss(at) {
			d.damage(at, archive.Loss)
			c.continuity.Break()
		}
		return
	}
	for _, p := range slices.Backward(c.finished) {
		if n := slices.IndexFunc(p.stamps, func(s time.Duration) bool { return (s - stamp).Abs() < ms }); n >= 0 {
			p.malformed = append(p.malformed, n)
			return
		}
	}
}

func (d *draft) listsLoss(at time.Duration) bool {
	covers := func(f archive.Flaw) bool { return f.Cause == archive.Loss && f.From <= at+ms && at+ms < f.To }
	return d.damaged && covers(d.loss()) || slices.ContainsFunc(d.past, covers)
}

// heedLateVerdicts gives a twin to each piece that was finished before its damage was known. All that are finished must be on the disk.
func (a *Archiver) heedLateVerdicts() (failed error) {
	for _, l := range a.cutters.all {
		for _, p := range l.finished {
			if len(p.malformed) > 0 {
				failed = cmp.Or(failed, a.heedVerdicts(p))
			}
		}
	}
	return failed
}

func (a *Archiver) heedVerdicts(p *amendable) error {
	data, err := os.ReadFile(a.disk.path(p.Key()))
	if err != nil {
		p.malformed = nil
		return err
	}
	n := -1
	twin, data, err := archive.Amend(p.Piece, data, func(archive.Frame) bool { n++; return slices.Contains(p.malformed, n) })
	if err == nil && data != nil && twin.Key() != p.Key() {
		if err := a.disk.writeTwin(twin, data); err != nil {
			return err // and it is tried again
		}
		p.Piece = twin
	}
	p.malformed = nil
	return err
}
