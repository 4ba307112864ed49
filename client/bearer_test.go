package client

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/steadycast/steadycast/internal/protocol/session"
)

// takesOnly is a relay that takes one token.
type takesOnly string

func (good takesOnly) RoundTrip(r *http.Request) (*http.Response, error) {
	status := http.StatusUnauthorized
	if r.Header.Get("Authorization") == "Bearer "+string(good) {
		status = http.StatusCreated
	}
	return &http.Response{StatusCode: status, Body: io.NopCloser(strings.NewReader(`{"error": "no"}`))}, nil
}

func TestAGoodTokenThatNoRelayHasSeenOutlastsBadOnes(t *testing.T) {
	for bad := range mostTokens - 1 {
		b := newBearer(takesOnly("good"), "expired")
		b.renew(t.Context(), "good")
		for i := range bad {
			b.renew(t.Context(), fmt.Sprint("bad", i))
		}
		if _, no := b.Signal(t.Context(), "https://relay", session.Request{Role: session.Publish, Camera: "mast"}, "offer"); no != nil || b.token() != "good" {
			t.Errorf("after %d bad ones the offer got %v, and the next shows %q", bad, no, b.token())
		}
	}
}
