package verify

// Doubt is why pictures are not known to be whole.
type Doubt string

const (
	JoinedLate      Doubt = "it was joined between keyframes"
	PacketsMissing  Doubt = "some of its packets are missing"
	PartMissing     Doubt = "a picture lacks a part, or is malformed"
	PicturesMissing Doubt = "some of its pictures are missing"
	unexplainedGap  Doubt = "its timestamps have a gap, in which pictures may be missing"
	numbersLeftOut  Doubt = "its pictures' numbers leave room for others, which may be missing"
	DecodingFailed  Doubt = "the decoder found an error"
	Unreadable      Doubt = "nothing shows a lost part in its codec, or with its encoder's settings"
)

// Proved reports whether something is known to be lost, and not only feared.
func (why Doubt) Proved() bool { return why != unexplainedGap && why != numbersLeftOut }

// Lose says that the stream may not be whole, up to so many packets after the last that was heard of.
func (d *Tracker) Lose(ahead int, why Doubt) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if !d.damage.Broken() {
		d.doubt = why
	}
	d.damage.Lost(ahead)
}

// lostBefore takes what has been found of the packet which is being read.
func (d *Tracker) lostBefore(found finding, key bool) {
	nth := int(d.Packets.Load()) + 1
	first := nth - found.back
	if key { // it may begin to mend what was lost before it
		nth, first = nth-1, min(first, nth-1)
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if found.why.Proved() || !d.damage.Broken() {
		d.doubt = found.why
	}
	d.damage.LostBefore(first)
	d.damage.LostBefore(nth)
}

// OnlyFears reports whether the last doubt proves no loss.
func (d *Tracker) OnlyFears() bool { return d.Doubts(unexplainedGap) || d.Doubts(numbersLeftOut) }

// Doubts reports whether that was the last doubt.
func (d *Tracker) Doubts(why Doubt) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.doubt == why
}

// Distrust says that any picture which is in the decoder may be damaged.
func (d *Tracker) Distrust(why Doubt) {
	d.Lose(0, why)
	d.mu.Lock()
	defer d.mu.Unlock()
	d.damage.Distrust()
}
