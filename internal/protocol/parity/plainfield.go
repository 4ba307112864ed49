package parity

// plainField is GF(256) by table look-ups, with the library's polynomial and method names.
type plainField struct {
	product [256][256]byte
	inverse [256]byte
}

func newPlainField() *plainField {
	const polynomial = 0x11d // x⁸ + x⁴ + x³ + x² + 1, under which the powers of 2 are all but zero
	var power [255]byte
	for i, x := 0, 1; i < len(power); i++ {
		power[i] = byte(x)
		if x <<= 1; x > 0xff {
			x ^= polynomial
		}
	}
	f := new(plainField)
	for i, x := range power {
		f.inverse[x] = power[(255-i)%255]
		for j, y := range power {
			f.product[x][y] = power[(i+j)%255]
		}
	}
	return f
}

// GalMulSlice sets out to in times factor.
func (f *plainField) GalMulSlice(factor byte, in, out []byte) {
	times := &f.product[factor]
	for i, x := range in {
		out[i] = times[x]
	}
}

// GalMulSliceXor adds in times factor to out.
func (f *plainField) GalMulSliceXor(factor byte, in, out []byte) {
	times := &f.product[factor]
	for i, x := range in {
		out[i] ^= times[x]
	}
}
