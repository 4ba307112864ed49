package server_test

import (
	"slices"
	"testing"
)

func TestAListSaysWhichOfTheNamesAskedForAreNotAllowed(t *testing.T) {
	f := newFirm(t)
	r := f.lone()
	for query, want := range map[string][]bool{"also=mast&also=drone": {false, true}, "also=drone": nil} {
		got := get[struct {
			Allowed []bool `json:"also_allowed"`
		}](r.url+"/api/cameras?"+query, f.token(watching("drone")))
		if !slices.Equal(got.Allowed, want) {
			t.Errorf("%s: %v, want %v", query, got.Allowed, want)
		}
	}
}
