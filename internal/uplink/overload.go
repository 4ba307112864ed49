package uplink

// overload follows a link that is over 85%, and says how likely one viewer is
// to be among those who step down.
//
// Nobody knows how many share the link or what they are on. So the chance starts
// at about what would do if most of the load were on this viewer's layer, and
// grows for as long as that proves too little. The middle layer's turn comes
// when no top layer can be left.
type overload struct {
	evidence float64 // a cumulative sum of standard errors
	slots    int     // in a row that have failed
	// How far along leastChance the top layer is, and the middle one.
	top, middle float64
	topsGone    bool
	plain       bool // the last failure was one that every neighbour saw
}

// leastChance is what gets a few viewers to act, where a small overload alone
// would give each a small chance.
var leastChance = [...]float64{0, 0.15, 0.5, 1}

// shared is the evidence that the top layer must have had too. Among hundreds on a link
// that is just at 85%, one will have a run of narrow failures that is its own noise.
const shared = 6

// take returns the chance of yielding after a slot that was overloaded by over,
// give or take err, for a viewer that many layers above the base. An overload of
// hurry doubles the speed at which the chance grows, and head is a start along
// leastChance.
func (o *overload) take(over, err float64, height int, hurry, head float64) float64 {
	if over < max(flat, err) {
		if o.slots == 0 {
			*o = overload{} // one pass may be noise, but not two
		}
		o.slots, o.evidence = 0, min(o.evidence, 1)
		return 0
	}
	if o.evidence += over/err - 1; o.evidence < 2 {
		return 0
	}
	o.slots, o.plain = o.slots+1, over > max(2*flat, 2*err)
	o.top = max(o.top, head)
	var middle float64
	if o.topsGone {
		o.middle = max(o.middle, head-1)
		middle = escalate(&o.middle, over, 1)
	}
	// The greater the overload, the less likely that the top layer alone can end it.
	top := escalate(&o.top, over, 1+over/hurry)
	o.topsGone = top >= 1 && height < 2 && o.evidence >= shared // not while it is one of them
	return [...]float64{0, middle, top}[height]
}

func escalate(turn *float64, over, step float64) float64 {
	chance := max(1.5*over*(*turn+1), leastChance[min(int(*turn), len(leastChance)-1)])
	*turn += step
	return chance
}
