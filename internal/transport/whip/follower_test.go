package whip

import (
	"context"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/revocation"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

// lister is a relay that takes one token, and has a revocation from some time on.
type lister struct{ revokesAt time.Time }

func (l lister) RoundTrip(r *http.Request) (*http.Response, error) {
	w, list := httptest.NewRecorder(), revocation.Of()
	if time.Now().After(l.revokesAt) {
		list = revocation.Of(revocation.Entry{Kind: revocation.Name, ID: "ada", At: 1})
	}
	listing := revocation.Listing{Digest: list.Digest()}
	if !r.URL.Query().Has("brief") {
		listing.Revoked = list
	}
	if r.Header.Get("Authorization") == "Bearer 0" {
		json.NewEncoder(w).Encode(listing)
	} else {
		w.WriteHeader(http.StatusUnauthorized)
	}
	return w.Result(), nil
}

func TestAFollowerWhoseNewTokenIsRefusedHearsByAnOlderOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began, known := time.Now(), 0
		ctx, cancel := context.WithTimeout(t.Context(), 22*time.Second)
		defer cancel()
		dialer := NewDialer(lister{began.Add(20 * time.Second)}, nil)
		defer dialer.Close()
		Follower{
			Dialer: dialer, Relays: []session.Address{"https://relay.example"},
			Token:      func() string { return strconv.Itoa(int(time.Since(began).Seconds())) },
			Parameters: func() url.Values { return url.Values{} },
			Take:       func(all *revocation.List, _ revocation.Listing) { known = all.Len() },
			Failed:     func(session.Address, error) {},
		}.Run(ctx)
		if known != 1 {
			t.Error("it has not heard after 2 s")
		}
	})
}
