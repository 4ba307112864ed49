package encode

import "math"

// New encoders freeze the picture while they start, and a drone may change its size whenever its radio
// falters. So a smaller picture of the same shape is enlarged for those that run, which loses no detail.

// Suits reports whether pictures of a size can be enlarged for the encoders.
func (l *Layers) Suits(width, height int) bool {
	const rounding = 0.05 // each side is cut to a multiple of 8
	return width <= l.width && height <= l.height && math.Abs(float64(width*l.height)/float64(height*l.width)-1) <= rounding
}

// enlarge fills one I420 picture from another.
func enlarge(to []byte, toWidth, toHeight int, from []byte, width, height int) {
	for _, shrunk := range []int{1, 2, 2} {
		tw, th, w, h := toWidth/shrunk, toHeight/shrunk, width/shrunk, height/shrunk
		columns := make([]blend, tw)
		for x := range columns {
			columns[x] = blendOf(x, tw, w)
		}
		mixed := make([]byte, w)
		for y := range th {
			b := blendOf(y, th, h)
			above, below, row := from[b.first*w:][:w], from[b.second*w:][:w], to[y*tw:][:tw]
			for x := range mixed {
				mixed[x] = b.mix(above[x], below[x])
			}
			for x, b := range columns {
				row[x] = b.mix(mixed[b.first], mixed[b.second])
			}
		}
		to, from = to[tw*th:], from[w*h:]
	}
}

// blend is the two rows or columns between which a new one lies.
type blend struct{ first, second, weight int } // the second's, of 256

func blendOf(i, of, among int) blend {
	at := max(0, (2*i+1)*among*128/of-128)
	return blend{at / 256, min(at/256+1, among-1), at % 256}
}

func (b blend) mix(first, second byte) byte {
	return byte((int(first)*(256-b.weight) + int(second)*b.weight + 128) >> 8)
}
