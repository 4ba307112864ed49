package whip

import (
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/session"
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

// flaky stands for a relay to which every fiftieth request is lost, and is known to be after a while.
type flaky struct {
	distant
	after time.Duration
	asked atomic.Int64
}

func (f *flaky) RoundTrip(r *http.Request) (*http.Response, error) {
	if f.asked.Add(1)%50 == 0 {
		time.Sleep(f.after)
		return nil, errors.New("the connection was lost")
	}
	return f.distant.RoundTrip(r)
}

func TestAFewFailedRenewalsDoNotCostTheRestTheirs(t *testing.T) {
	for _, after := range []time.Duration{0, patience} {
		synctest.Test(t, func(t *testing.T) {
			relay := flaky{after: after}
			d := NewDialer(&relay, func(session.Request) string { return "secret" })
			for i := range 1000 {
				d.remember(&url.URL{Scheme: "https", Host: "live"}, fmt.Sprint("/session/", i), session.Request{}, 0)
			}
			if d.Renew(t.Context()); relay.answered != 980 {
				t.Errorf("with 20 of 1000 failing after %v, %d were renewed", after, relay.answered)
			}
		})
	}
}
