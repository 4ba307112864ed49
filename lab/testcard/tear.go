package testcard

import "slices"

// A screen is painted from the top down, and can be read meanwhile. Such a reading is
// torn: it has the top of a new picture and the bottom of an old one, and fails its checksum.

// SameCells reports whether two readings saw the same, wherever the card was and however bright.
func (r Reading) SameCells(other Reading) bool { return r.code == other.code && r.crisp == other.crisp }

// TornBetween reports whether r is exactly the top of one intact card on the bottom of
// another. A damaged frame is not, even if it has left the old label standing:
// its sweep is its own, and no other frame's.
func (r Reading) TornBetween(before, after Reading) bool {
	if !r.crisp || !before.Intact || !after.Intact {
		return false
	}
	tear := 0
	for tear < len(r.code)-1 && r.code[tear] == after.code[tear] {
		tear++
	}
	// The row that was being painted has cells of both.
	ofNeither := (r.code[tear] ^ before.code[tear]) & (r.code[tear] ^ after.code[tear])
	return tear > 0 && ofNeither == 0 && slices.Equal(r.code[tear+1:], before.code[tear+1:])
}

// MayBeTorn reports whether r has one half of a tear, whose other half may be of a picture
// that was never seen whole. It has the bottom of the reading before it, or the top of the
// one after, or it is the first sight of a card that is appearing, moving or fading.
// Where there was no card, give the zero Reading.
func (r Reading) MayBeTorn(before, after Reading) bool {
	const bottom = len(r.code) - 1
	return r.setting != before.setting || r.code[bottom] == before.code[bottom] || after.Intact && r.code[0] == after.code[0]
}
