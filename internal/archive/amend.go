package archive

import (
	"cmp"
	"encoding/binary"
	"hash/crc32"
	"slices"
	"time"
)

// Amend lists the damage that a finished piece proves to have. It asks broken of each frame from the first keyframe on.
// If the piece's name lacks any of it, it returns a twin with one more checkpoint, which readers take in its place. Otherwise it returns no bytes.
func Amend(p Piece, data []byte, broken func(Frame) bool) (Piece, []byte, error) {
	_, frames, err := decode(p, data)
	first := slices.IndexFunc(frames, func(f Frame) bool { return f.Key })
	if err != nil || first < 0 {
		return p, nil, err
	}
	flaws := slices.Clone(p.Flaws)
	for i := first; i < len(frames); i++ {
		at := max(0, frames[i].At).Truncate(time.Millisecond)
		listed := slices.ContainsFunc(flaws, func(f Flaw) bool { return f.Cause == Loss && f.From <= at+time.Millisecond && at < f.To })
		if broken(frames[i]) && !listed {
			flaws = withLoss(flaws, p.spoiltBy(frames[i:]))
		}
	}
	if slices.Equal(flaws, p.Flaws) {
		return p, nil, nil
	}
	p.Flaws = FitFlaws(flaws)
	encoder := Encoder{sum: binary.BigEndian.Uint32(data[len(data)-crc32.Size:])}
	data = slices.Concat(data, encoder.Fragment(p, nil))
	p.Size = int64(len(data))
	return p, data, nil
}

// spoiltBy returns the time of the first of a piece's last frames, and of all that may be built on it.
func (p Piece) spoiltBy(frames []Frame) Flaw {
	end, to := len(frames), p.Length
	if whole := 1 + slices.IndexFunc(frames[1:], func(f Frame) bool { return f.Key }); whole > 0 {
		if p.Codec == "h264" {
			whole += refreshOf(frames[whole].Data)
		}
		if whole > 0 && whole < end {
			end, to = whole, frames[whole].At.Round(time.Millisecond)
		}
	}
	return Flaw{Loss, max(0, slices.MinFunc(frames[:end], byTime).At).Truncate(time.Millisecond), to}
}

// withLoss adds one, which takes in any flaws that it overlaps.
func withLoss(flaws []Flaw, loss Flaw) []Flaw {
	flaws = slices.DeleteFunc(flaws, func(f Flaw) bool {
		overlaps := f.From < loss.To && f.To > loss.From
		if overlaps {
			loss.From, loss.To = min(loss.From, f.From), max(loss.To, f.To)
		}
		return overlaps
	})
	return append(flaws, loss)
}

// FitFlaws puts some in order. Those for which a name has no room become one, of the kind that may have frames.
func FitFlaws(flaws []Flaw) []Flaw { return fitFlaws(flaws, MaxFlaws) }

func fitFlaws(flaws []Flaw, most int) []Flaw {
	slices.SortStableFunc(flaws, func(a, b Flaw) int { return cmp.Compare(a.From, b.From) })
	if len(flaws) > most {
		flaws[most-1].Cause, flaws[most-1].To = Loss, flaws[len(flaws)-1].To
	}
	return flaws[:min(len(flaws), most)]
}
