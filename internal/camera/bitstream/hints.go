package bitstream

// Hints follows the order hints of AV1's frames, which number its pictures in the order of showing.
type Hints struct {
	sequence Sequence
	kept     [8]int // of the frames that may be shown later
}

// The types of AV1's frames (§6.8.2).
const (
	keyFrame = iota
	interFrame
	intraFrame
	switchFrame
)

// Learn takes the payload of a sequence header.
func (h *Hints) Learn(payload []byte) {
	s, ok := ReadSequence(payload)
	if !ok {
		s = Sequence{}
	}
	h.sequence = s
}

// Slot takes a frame's header and its layers, and follows §5.9.2. It reports whether that shows a picture which has a hint.
func (h *Hints) Slot(header []byte, temporal, spatial int) (slot Slot, shown bool) {
	s, f := &h.sequence, &Fields{Data: header}
	if s.hintBits == 0 {
		return Slot{}, false
	}
	slot = Slot{Orders: 1 << s.hintBits, Kind: Predicted, LowDelay: true}
	if existing := f.flag(); existing {
		slot.Order = h.kept[f.Fixed(3)]
		return slot, !f.bad
	}
	kind, shown := f.Fixed(2), f.flag()
	if shown {
		f.skip(s.presentationBits)
	} else {
		f.skip(1)
	}
	if kind == keyFrame {
		slot.Kind = Intra
	}
	renews := kind == switchFrame || kind == keyFrame && shown
	resilient := renews || f.flag()
	s.skipToHint(f, kind)
	slot.Order = f.Fixed(uint32(s.hintBits))
	if kind == interFrame && !resilient {
		f.skip(3) // its primary reference
	}
	s.skipRemovals(f, temporal, spatial)
	for i := range h.kept { // the last comes first
		if renews || f.flag() {
			h.kept[len(h.kept)-1-i] = slot.Order
		}
	}
	return slot, shown && !f.bad
}

func (s *Sequence) skipToHint(f *Fields, kind int) {
	f.skip(1) // whether its probabilities adapt
	screenContent := s.screenContent == 1 || s.screenContent == perFrame && f.flag()
	if screenContent && s.integerMotion == perFrame {
		f.skip(1)
	}
	if f.skip(s.idBits); kind != switchFrame {
		f.skip(1) // whether it has its own size
	}
}

func (s *Sequence) skipRemovals(f *Fields, temporal, spatial int) {
	if s.removalBits == 0 || !f.flag() {
		return
	}
	own := 1<<temporal | 1<<(8+spatial)
	for _, layers := range s.modelled {
		if layers == 0 || layers&own == own {
			f.skip(s.removalBits)
		}
	}
}
