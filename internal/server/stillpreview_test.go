package server_test

import (
	"net/http"
	"testing"

	"github.com/steadycast/steadycast/internal/protocol/still"
	"github.com/steadycast/steadycast/internal/protocol/token"
)

func TestAnyRelayGivesAPreviewOfACameraThatNobodyWatches(t *testing.T) {
	const path = "/api/still/drone?quality=preview"
	f := newFirm(t)
	relays, pass := f.cluster(), f.token(watching("drone"))
	p := f.photograph(relays[0], 5000)
	for _, r := range relays {
		f.awaitListed(r, "drone")
		answer := call("GET", r.url+path, pass, "")
		d, err := still.Parse(answer.Header.Get(still.Header))
		if err != nil || d.Source != still.Keyframe || d.Type != still.WebP || d.Height != 180 || d.AgeMs <= 0 || d.Size != len(answer.body) {
			t.Errorf("%s with %+v; want a dated keyframe of the base layer", answer.Status, d)
		}
	}
	if p.made.Load() > 0 {
		t.Error("the camera made a still for it")
	}
	for want, got := range map[int]int{
		http.StatusUnauthorized: call("GET", relays[0].url+path, "", "").StatusCode,
		http.StatusForbidden:    call("GET", relays[0].url+path, f.token(token.Grant{Watch: []string{"mast"}}), "").StatusCode,
		http.StatusBadRequest:   call("GET", relays[0].url+path+"&run=1&timestamp=1", pass, "").StatusCode,
	} {
		if got != want {
			t.Errorf("got %d, want %d", got, want)
		}
	}
}
