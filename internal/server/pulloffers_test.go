package server

import (
	"errors"
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/transport/whip"
)

// wayToPeer answers an offer with its name after a time, or with no name fails then.
type wayToPeer struct {
	name  string
	takes time.Duration
}

func (w wayToPeer) RoundTrip(r *http.Request) (*http.Response, error) {
	select {
	case <-time.After(w.takes):
	case <-r.Context().Done():
	}
	if w.name == "" {
		return nil, errors.New("no way")
	}
	return &http.Response{StatusCode: http.StatusCreated, Body: io.NopCloser(strings.NewReader(w.name))}, nil
}

func TestAPullIsOfferedByTheMeshOnlyOnceHTTPAndAPleaHaveHadTheirTime(t *testing.T) {
	refuses, hangs, mesh := wayToPeer{}, wayToPeer{takes: 5 * time.Second}, wayToPeer{name: "mesh"}
	for rule, tc := range map[string]struct {
		byHTTP, byMesh wayToPeer
		missing        time.Duration
		want           string
		after          time.Duration
	}{
		"HTTP comes first":             {wayToPeer{"http", time.Second}, mesh, 0, "http", time.Second},
		"a dead relay holds no dial":   {refuses, hangs, 0, "", 0},
		"a dead proxy is passed by":    {refuses, mesh, meshAfter, "mesh", 0},
		"so is a cut of TCP":           {hangs, mesh, 0, "mesh", meshAfter},
		"sooner, if that has lasted":   {hangs, mesh, time.Minute, "mesh", httpHeadStart},
		"with no mesh HTTP is awaited": {wayToPeer{"http", time.Second}, refuses, time.Minute, "http", time.Second},
		"both may fail":                {refuses, refuses, time.Minute, "", 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			none, began := func(session.Request) string { return "" }, time.Now()
			offers := newPullOffers(whip.NewDialer(tc.byHTTP, none), whip.NewDialer(tc.byMesh, none))
			answer, no := offers.signal(t.Context(), "http://peer", session.Request{Role: session.Pull, Camera: "drone", Missing: tc.missing}, "offer")
			if took := time.Since(began); answer.SDP != tc.want || (no != nil) != (tc.want == "") || took != tc.after {
				t.Errorf("%s: got %q and %v after %v, want %q after %v", rule, answer.SDP, no, took, tc.want, tc.after)
			}
		})
	}
}
