package client

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"time"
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
