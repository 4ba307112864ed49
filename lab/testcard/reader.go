package testcard

import "math"

// Picture is pixels among which a card may be, at any size and place.
type Picture interface {
	Size() (width, height int)
	// Grey returns a pixel's brightness.
	Grey(x, y int) uint8
}

// Reading is what a card says. Two are equal if the same cells were seen.
type Reading struct {
	Label       // means nothing unless Intact
	Intact bool // every cell is black or white, and the checksum holds
	code   code
}

// Reader reads cards. It remembers where the last one was, since looking there is quick.
type Reader struct{ place place }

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
func (r *Reader) Read(p Picture) (Reading, bool) {
	if reading, ok := r.place.read(p); ok && reading.Intact {
		return reading, true
	}
	// Cells that make no sense may be those of a card that has moved a little.
	width, height := p.Size()
	for y := 0; y < height; y += leastPitch / 2 {
		if left, pitch, ok := findTiming(p, y, width); ok {
			r.place = place{left, 0, pitch}
			r.place.centre(p, y)
			return r.place.read(p)
		}
	}
	return Reading{}, false
}

// findTiming looks along one line for the evenly spaced edges between a timing row's cells.
func findTiming(p Picture, y, width int) (left, pitch float64, ok bool) {
	const threshold = leastContrast * 3 / 4
	var first, last, edges int
	light := false
	for x := range width {
		if p.Grey(x, y) > threshold == light {
			continue
		}
		light = !light
		if gap := float64(x - last); edges > 0 && gap >= leastPitch-1 && (edges == 1 || math.Abs(gap-pitch) <= 2+pitch/4) {
			edges, pitch = edges+1, float64(x-first)/float64(edges)
		} else if edges = 0; light { // the first edge is from black to white
			first, edges = x, 1
		}
		if last = x; edges == columns-1 {
			return float64(first) - pitch, pitch, true
		}
	}
	return 0, 0, false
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
	crisp, tolerance := true, (white-black)/4
	for i, row := range codeRows {
		for column := range columns {
			if grey := at.cell(p, column, row); grey >= white-tolerance {
				r.code[i] |= 1 << column
			} else if grey > black+tolerance {
				crisp = false
			}
		}
	}
	r.Label, r.Intact = r.code.open()
	r.Intact = r.Intact && crisp
	return r, true
}
