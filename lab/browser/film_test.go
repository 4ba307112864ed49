package browser

import (
	"testing"

	"github.com/steadycast/steadycast/lab/testcard"
)

func TestWhichLooksAreNews(t *testing.T) {
	// A capital is an intact picture, a small letter a damaged one, and a dot no card.
	for _, tc := range []struct{ rule, looks, want string }{
		{"each picture once", "AABBC", "ABC"},
		{"one that is hidden and comes back is not new", "A..A", "A"},
		{"damage that lasts is believed", "AxxxB", "AxB"},
		{"a half-painted picture is not", "AxB", "AB"},
		{"nor is it the second time that it happens", "AxAxBx.x", "AB"},
	} {
		var seen looks
		var got string
		for _, look := range tc.looks {
			reading := testcard.Reading{Label: testcard.Label{Stamp: uint32(look)}, Intact: look < 'a'}
			if news, _ := seen.take(reading, look != '.'); news {
				got += string(look)
			}
		}
		if got != tc.want {
			t.Errorf("%s: %s gave %s, want %s", tc.rule, tc.looks, got, tc.want)
		}
	}
}
