package verify

import "testing"

func TestOnlyAPictureThatIsBuiltOnAMissingOneShowsALoss(t *testing.T) {
	var r references
	for _, tc := range []struct {
		rule               string
		order              int
		named              []reference
		key, heeded, lacks bool
	}{
		{"a stream may be joined", 250, []reference{{Order: 249, Used: true}}, false, true, false},
		{"an encoder may leave pictures out", 2, []reference{{Order: 250, Used: true}}, false, true, false},
		{"a name that is not heeded is believed", 3, []reference{{Order: 1, Used: true}}, false, false, false},
		{"one that is shows a loss", 4, []reference{{Order: 3, Used: true}, {Order: 0, Used: true}}, false, true, true},
		{"what is only kept does no harm", 6, []reference{{Order: 4, Used: true}, {Order: 5, Used: false}}, false, true, false},
		{"until it is used", 7, []reference{{Order: 5, Used: true}}, false, false, true},
		{"which is one loss", 8, []reference{{Order: 5, Used: true}}, false, true, false},
		{"a keyframe needs none", 20, []reference{{Order: 18, Used: false}}, true, true, false},
		{"and its leading pictures are left to damage.go", 19, []reference{{Order: 18, Used: true}, {Order: 20, Used: true}}, false, false, false},
	} {
		if got := r.lacks(slice{Order: tc.order, Orders: 256, Names: true, Named: tc.named}, tc.key, tc.heeded); got != tc.lacks {
			t.Errorf("%s: got %v", tc.rule, got)
		}
	}
}
