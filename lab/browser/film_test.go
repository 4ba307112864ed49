package browser

import (
	"strings"
	"testing"
	"time"

	"github.com/steadycast/steadycast/lab/testcard"
)

// painted is a screen whose every pixel is given by a function.
type painted func(x, y int) uint8

const pitch = 10

func (painted) Size() (int, int)      { return 24 * pitch, 14 * pitch }
func (p painted) Grey(x, y int) uint8 { return p(x, y) }

func frame(n int) painted {
	card := testcard.Ideal(testcard.Label{Stamp: 0x12345678 + 3000*uint32(n)}, n)
	return func(x, y int) uint8 { return card(x/pitch, y/pitch) }
}

// over is p painted as far as a row of cells, on top of old.
func (p painted) over(old painted, rows float64) painted {
	return func(x, y int) uint8 {
		if float64(y) < rows*pitch {
			return p(x, y)
		}
		return old(x, y)
	}
}

func TestWhichLooksAreNews(t *testing.T) {
	a, b, c := frame(1), frame(2), frame(3)
	var (
		blank   painted = func(int, int) uint8 { return 0 }
		garbage painted = func(x, y int) uint8 { return 255 - b(x, y) }
		dimmed  painted = func(x, y int) uint8 { return a(x, y) / 3 }
		moved   painted = func(x, y int) uint8 { return a(x-pitch, y) }
	)
	// A capital is an intact picture, a small letter one that fails its checksum, and a dot no card.
	screens := map[rune]painted{
		'A': a, 'B': b, 'C': c, 'D': dimmed, 'M': moved, '.': blank,
		's': b.over(a, 5), 't': b.over(a, 9), 'u': c.over(b, 5), // torn
		'd': a.over(dimmed, 3), 'm': moved.over(a, 3), 'p': a.over(blank, 3), // and while brightening, moving and appearing
		'x': b.over(garbage, 5), // B with a wrong byte
		'y': a.over(b, 5),       // B with a stale sweep
	}
	for _, tc := range []struct{ rule, looks, want string }{
		{"each picture once", "AABBC", "ABC"},
		{"one that is hidden or dimmed and comes back is not new", "A..ADA", "A"},
		{"damage that lasts is believed", "AxxxC", "AxC"},
		{"so is damage that is seen only once", "AxC", "AxC"},
		{"of either kind", "AyC", "AyC"},
		{"and damage that nothing follows", "A" + strings.Repeat("x", 60), "Ax"},
		{"a torn picture is not", "AsB", "AB"},
		{"even if it is seen again", "AssB", "AB"},
		{"wherever the tear is", "AtttB", "AB"},
		{"unless it stays", "A" + strings.Repeat("s", 60) + "B", "AsB"},
		{"a frame that leaves the old label standing is no tear", "AssC", "AsC"},
		{"a picture may be covered before it is seen whole", "AsuC", "AC"},
		{"a card may be caught brightening", "DdA", "D"},
		{"or moving", "AmM", "A"},
		{"or appearing", ".pA", "A"},
	} {
		var reader testcard.Reader
		var got string
		names := map[testcard.Reading]rune{}
		seen := looks{tell: func(_ time.Time, r testcard.Reading) { got += string(names[r]) }}
		for i, look := range tc.looks {
			reading, _ := reader.Read(screens[look])
			names[reading] = look
			seen.take(time.Time{}.Add(time.Duration(i)*lookEvery), reading)
		}
		if got != tc.want {
			t.Errorf("%s: %s gave %s, want %s", tc.rule, tc.looks, got, tc.want)
		}
	}
}
