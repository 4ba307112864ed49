package whip

import (
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/steadycast/steadycast/internal/session"
)

// distant stands for relays that answer in 50 ms, but for one that never does.
type distant struct {
	mu                      sync.Mutex
	waiting, most, answered int
}

func (d *distant) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.URL.Host == "silent" {
		<-r.Context().Done()
		return nil, errors.New("no answer")
	}
	d.mu.Lock()
	d.waiting++
	d.most = max(d.most, d.waiting)
	d.mu.Unlock()
	time.Sleep(50 * time.Millisecond)
	d.mu.Lock()
	defer d.mu.Unlock()
	d.waiting--
	d.answered++
	return &http.Response{StatusCode: http.StatusNoContent, Body: http.NoBody}, nil
}

// Each request that is under way takes a connection, and each connection a TLS handshake.
func TestManySessionsAreRenewedAFewAtATimeAndASilentRelayHoldsUpNone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const each = 1000
		var relays distant
		d := NewDialer(&relays, func(session.Request) string { return "secret" })
		for i := range each {
			for _, host := range []string{"live", "silent"} {
				d.remember(&url.URL{Scheme: "https", Host: host}, fmt.Sprint("/session/", i), session.Request{}, 0)
			}
		}
		began := time.Now()
		if no := d.Renew(t.Context()); no == nil || no.Reason != session.Unreachable {
			t.Errorf("of the silent relay it said %+v", no)
		}
		if took := time.Since(began); relays.answered != each || relays.most > 4 || took > 15*time.Second {
			t.Errorf("%d were renewed in %v, as many as %d at once", relays.answered, took, relays.most)
		}
	})
}
