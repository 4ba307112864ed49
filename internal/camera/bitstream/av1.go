package bitstream

// Sections are those of the AV1 specification.

// Sequence is AV1's sequence header.
type Sequence struct {
	Profile, Level, Tier int // the last two are of its first operating point
	Width, Height        int
	Colour               int // the seven bits that MP4 has of it

	// The rest says how its frames' headers are laid out.
	presentationBits, removalBits int
	modelled                      []int // the layers of each operating point that has a decoder model
	idBits, hintBits              int
	screenContent, integerMotion  int
}

// perFrame says that each frame chooses whether to use a tool.
const perFrame = 2

// ReadSequence takes an OBU's payload, and follows §5.5.
func ReadSequence(payload []byte) (s Sequence, ok bool) {
	f := &Fields{Data: payload}
	s.Profile = f.Fixed(3)
	f.skip(1) // a still picture
	reduced := f.flag()
	if reduced {
		s.Level = f.Fixed(5)
	} else {
		s.readOperatingPoints(f)
	}
	widthBits, heightBits := f.Fixed(4)+1, f.Fixed(4)+1
	s.Width, s.Height = f.Fixed(uint32(widthBits))+1, f.Fixed(uint32(heightBits))+1
	if !reduced && f.flag() {
		s.idBits = f.Fixed(4) + f.Fixed(3) + 3
	}
	if f.skip(3); !reduced {
		s.readTools(f)
	}
	f.skip(3)
	s.Colour = readColour(f, s.Profile)
	return s, !f.bad
}

func (s *Sequence) readOperatingPoints(f *Fields) {
	delayBits := s.readTiming(f)
	displayDelay := f.flag()
	for i := range f.Fixed(5) + 1 {
		layers, level, tier := f.Fixed(12), f.Fixed(5), 0
		if level > 7 {
			tier = f.Fixed(1)
		}
		if delayBits > 0 && f.flag() {
			s.modelled = append(s.modelled, layers)
			f.skip(2*delayBits + 1)
		}
		if displayDelay && f.flag() {
			f.skip(4)
		}
		if i == 0 {
			s.Level, s.Tier = level, tier
		}
	}
}

// readTiming follows §5.5.3 and §5.5.4. It returns 0 if there is no decoder model.
func (s *Sequence) readTiming(f *Fields) (delayBits int) {
	if timed := f.flag(); !timed {
		return 0
	}
	f.skip(32 + 32)
	even := f.flag()
	if even {
		f.Golomb()
	}
	if modelled := f.flag(); !modelled {
		return 0
	}
	delayBits = f.Fixed(5) + 1
	f.skip(32)
	s.removalBits, s.presentationBits = f.Fixed(5)+1, f.Fixed(5)+1
	if even {
		s.presentationBits = 0
	}
	return delayBits
}

func (s *Sequence) readTools(f *Fields) {
	choice := func() int {
		if f.flag() {
			return perFrame
		}
		return f.Fixed(1)
	}
	f.skip(4)
	hinted := f.flag()
	if hinted {
		f.skip(2)
	}
	s.screenContent = choice()
	if s.screenContent > 0 {
		s.integerMotion = choice()
	}
	if hinted {
		s.hintBits = f.Fixed(3) + 1
	}
}

// readColour follows §5.5.2.
func readColour(f *Fields, profile int) int {
	var twelve, mono, subsampling, position int
	high := f.Fixed(1)
	if profile == 2 && high == 1 {
		twelve = f.Fixed(1)
	}
	if profile != 1 {
		mono = f.Fixed(1)
	}
	sRGB := [3]int{1, 13, 0}
	rgb := f.flag() && [3]int{f.Fixed(8), f.Fixed(8), f.Fixed(8)} == sRGB
	if mono == 1 || !rgb {
		f.skip(1) // its range
	}
	switch {
	case mono == 1 || profile == 0:
		subsampling = 0b11
	case rgb || profile == 1:
	case twelve == 0:
		subsampling = 0b10
	case f.flag():
		subsampling = 0b10 | f.Fixed(1)
	}
	if mono == 0 && subsampling == 0b11 {
		position = f.Fixed(2)
	}
	return high<<6 | twelve<<5 | mono<<4 | subsampling<<2 | position
}

func (f *Fields) flag() bool { return f.Fixed(1) == 1 }

func (f *Fields) skip(width int) { f.at += width }
