package revocation

import "testing"

func TestOfTwoDatesAKeyKeepsTheEarlierAndANameTheLater(t *testing.T) {
	for kind, want := range map[Kind]int64{StreamKey: 1, Name: 2} {
		first, second := Of(Entry{Kind: kind, ID: "x", At: 1}), Of(Entry{Kind: kind, ID: "x", At: 2})
		for _, merged := range []*List{first.Merge(second), second.Merge(first)} {
			if e, _ := merged.Find(kind, "x"); e.At != want || !merged.Covers(first) || !merged.Covers(second) {
				t.Errorf("got %+v", e)
			}
		}
	}
}
