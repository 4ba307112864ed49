package bitstream

// avcPPS is what a slice's list of references needs of H.264's picture parameter set.
type avcPPS struct {
	known                  bool
	id, references         int
	bottomOrder, redundant bool
}

// readAVCPPS follows §7.3.2.2.
func readAVCPPS(unit []byte) (p avcPPS) {
	f := FieldsOf(unit[1:])
	p.id = f.Golomb()
	f.Golomb() // its SPS
	p.bottomOrder = f.Fixed(2)&1 == 1
	grouped := f.Golomb() > 0
	p.references = 1 + f.Golomb()
	f.Golomb()    // those of the second list
	f.Fixed(3)    // weights
	for range 3 { // quantisers
		f.Golomb()
	}
	p.redundant = f.Fixed(3)&1 == 1
	p.known = !f.bad && !grouped
	return p
}

// readReach follows §7.3.3 and §7.3.3.1 for a frame's P slice, from just after its order. It returns 0 if that cannot be told.
func readReach(f Fields, s Slice, p avcPPS) (reach int) {
	const earlier, later, end = 0, 1, 3
	if p.bottomOrder && s.Orders > 0 {
		f.Golomb()
	}
	if p.redundant {
		f.Golomb()
	}
	if reach = p.references; f.Fixed(1) == 1 {
		reach = 1 + f.Golomb()
	}
	if modified := f.Fixed(1) == 1; modified {
		reach = 0
		for back, way := 0, f.Golomb(); way != end && !f.bad; way = f.Golomb() {
			switch way {
			case earlier:
				back += 1 + f.Golomb()
			case later:
				back -= 1 + f.Golomb()
			default: // a long-term picture
				return 0
			}
			reach = max(reach, back&(s.Numbers-1))
		}
	}
	if f.bad {
		return 0
	}
	return reach
}
