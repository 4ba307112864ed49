package client

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/protocol/token"
	"github.com/steadycast/steadycast/internal/transport/whip"
)

// A relay that is cut off first waits a second for its own peers, and a far client needs three round trips.
func TestAListWaitsForAFarRelayBeyondACut(t *testing.T) {
	far := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		time.Sleep(2200 * time.Millisecond)
		fmt.Fprint(w, `{"cameras": [{"name": "beyond"}]}`)
	}))
	defer far.Close()
	near := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprintf(w, `{"cameras": [], "unreached": [%q]}`, far.URL)
	}))
	defer near.Close()
	if names, err := Cameras(t.Context(), near.URL, ""); !slices.Equal(names, []string{"beyond"}) {
		t.Errorf("got %v, %v", names, err)
	}
}

// The relay may not reach what the client does, or may not have looked yet.
func TestAListTakesNoTokenToAnotherWebServer(t *testing.T) {
	key := token.NewSecret().ProofKey()
	for _, status := range []int{http.StatusOK, http.StatusFound, http.StatusUnauthorized, http.StatusForbidden, http.StatusBadGateway} {
		stranger := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.Header.Get("Authorization") != "" {
				t.Errorf("one that answers %d was sent the token", status)
			}
			http.Error(w, `{"error": "who are you?"}`, status)
		}))
		near := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path == whip.ProofPath {
				json.NewEncoder(w).Encode(whip.Prove(key, session.Address("http://"+r.Host), r, nil))
				return
			}
			fmt.Fprintf(w, `{"cameras": [], "unreached": [%q]}`, stranger.URL)
		}))
		if _, err := Cameras(t.Context(), near.URL, "secret"); err != nil {
			t.Error(err)
		}
		near.Close()
		stranger.Close()
	}
}
