package lookup_test

import (
	"testing"

	"github.com/steadycast/steadycast/internal/base/lookup"
)

func TestANameIsFoundAsItIsTyped(t *testing.T) {
	for _, tc := range []struct {
		typed, name string
		want        bool
	}{
		{"", "Zoë", true},
		{"zoe", "Zoë Adams", true},
		{"ZOË", "zoe", true},
		{"Zoe\u0308", "Zo\u00eb", true},
		{"soren", "Søren", true},
		{"lukasz", "Łukasz", true},
		{"strauss", "Strauß", true},
		{"yildiz", "YILDIZ", true},
		{"ipek yildiz", "İpek Yıldız", true},
		{"nguyen", "Nguyễn", true},
		{"o’neil", "O'Neil", true},
		{"οδυσσευς", "ΟΔΥΣΣΕΎΣ", true},
		{"ada", "ＡＤＡ", true},
		{"田中", "田中 花子", true},
		{"zoa", "Zoë", false},
		{"zoe", "", false},
	} {
		if got := lookup.For(tc.typed).In(tc.name); got != tc.want {
			t.Errorf("%q in %q is %v", tc.typed, tc.name, got)
		}
	}
}
