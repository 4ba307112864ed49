package testcard

import "math"

// Picture is pixels among which a card may be, at any size and place.
type Picture interface {
	Size() (width, height int)
	// Grey returns a pixel's brightness.
	Grey(x, y int) uint8
}

// Reading is what a card says. Two are equal if the same cells were seen in the same setting.
type Reading struct {
	Label        // means nothing unless Intact
	Intact  bool // it is crisp, and the checksum holds
	crisp   bool // every cell is black or white
	code    code
	setting setting
}

// setting is where a card is and how bright, by its timing row.
type setting struct {
	place
	black, white int
}

// Reader reads cards. It remembers where the last one was, since looking there is quick.
type Reader struct {
	place place
	edges []int // kept for its memory
}

// place is where a card's timing row is, in pixels.
type place struct {
	left, middle float64 // its left end
	pitch        float64 // the side of a cell
}

const (
	// leastPitch is that of a card 160 pixels wide, half of its least resolution.
	leastPitch = 8
	// leastContrast lets a player dim a picture to a quarter.
	leastContrast = 60
)

// Read reports false if the picture has no card, or only the top of one.
func (r *Reader) Read(p Picture) (reading Reading, found bool) {
	if reading, ok := r.place.read(p); ok && reading.Intact {
		return reading, true
	}
	// Cells that make no sense may be those of a card that has moved a little.
	_, height := p.Size()
	for y := 0; y < height && !found; y += leastPitch / 2 {
		r.edges = appendEdges(r.edges[:0], p, y)
		// What lies beside a card may look like more of it, so each rising edge is tried as its first.
		for i := 0; i+timingEdges <= len(r.edges) && !reading.Intact; i += 2 {
			if at, ok := fit(r.edges[i : i+timingEdges]); ok {
				at.centre(p, y)
				if there, ok := at.read(p); ok {
					r.place, reading, found = at, there, true
				}
			}
		}
	}
	return reading, found
}

// timingEdges is how many edges lie between the cells of the timing row.
const timingEdges = columns - 1

// appendEdges appends where one line turns light and dark, in turn.
func appendEdges(edges []int, p Picture, y int) []int {
	const threshold = leastContrast * 3 / 4
	width, _ := p.Size()
	for x := range width {
		if light := len(edges)%2 == 1; p.Grey(x, y) > threshold != light {
			edges = append(edges, x)
		}
	}
	return edges
}

// fit returns the timing row that has these edges, if they are evenly spaced.
func fit(edges []int) (at place, ok bool) {
	at.pitch = float64(edges[timingEdges-1]-edges[0]) / (timingEdges - 1)
	at.left = float64(edges[0]) - at.pitch
	for i, x := range edges {
		if math.Abs(float64(x-edges[0])-float64(i)*at.pitch) > at.pitch/4 {
			return at, false
		}
	}
	return at, at.pitch > leastPitch-1
}

// centre finds the middle of the timing row that the line y crosses.
func (at *place) centre(p Picture, y int) {
	crosses := func(y int) bool {
		_, _, ok := place{at.left, float64(y), at.pitch}.levels(p)
		return ok
	}
	top, bottom := y, y
	for crosses(top - 1) {
		top--
	}
	for crosses(bottom + 1) {
		bottom++
	}
	at.middle = float64(top+bottom+1) / 2
}

// cell returns the brightness at a cell's centre, and black beyond the picture.
func (at place) cell(p Picture, column, row int) int {
	x, y := int(at.left+(float64(column)+0.5)*at.pitch), int(at.middle+float64(row-timingRow)*at.pitch)
	if width, height := p.Size(); x < 0 || y < 0 || x >= width || y >= height {
		return 0
	}
	return int(p.Grey(x, y))
}

// levels returns the timing row's lightest black and darkest white, and whether it is there.
func (at place) levels(p Picture) (black, white int, ok bool) {
	white = math.MaxUint8
	for column := 0; column < columns; column += 2 {
		black, white = max(black, at.cell(p, column, timingRow)), min(white, at.cell(p, column+1, timingRow))
	}
	return black, white, white-black >= leastContrast
}

func (at place) read(p Picture) (r Reading, ok bool) {
	black, white, ok := at.levels(p)
	if _, height := p.Size(); !ok || at.middle+float64(codeRows[len(codeRows)-1]-timingRow)*at.pitch >= float64(height) {
		return r, false
	}
	r.crisp, r.setting = true, setting{at, black, white}
	tolerance := (white - black) / 4
	for i, row := range codeRows {
		for column := range columns {
			if grey := at.cell(p, column, row); grey >= white-tolerance {
				r.code[i] |= 1 << column
			} else if grey > black+tolerance {
				r.crisp = false
			}
		}
	}
	r.Label, r.Intact = r.code.open()
	r.Intact = r.Intact && r.crisp
	return r, true
}
