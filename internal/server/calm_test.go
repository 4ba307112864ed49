package server_test

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/steadycast/steadycast/internal/server/overview"
)

// A relay that is kept from its core has no room, so viewers are sent elsewhere, and its camera may leave it.
// All that is right. So where a test names the relay that must serve, it has a witness, who excuses that and nothing else.

const (
	// No client gives a relay up for a stall that is shorter than longStall.
	longStall = 100 * time.Millisecond
	// A publisher gives its relay up after 370 ms without a report, and a healthy one is never quiet for 120.
	// So it takes silencing of lost time, all within silenceSpan.
	silencing, silenceSpan = 250 * time.Millisecond, 500 * time.Millisecond
	// Beats and an operator's figures tell of a relay as it was up to hearsay ago.
	hearsay = 3 * time.Second
	// A relay that has lost less than starving of late has no cause to be out of room. It is half of what puts one behind.
	starving = 400 * time.Millisecond
)

// witness knows when the host last stood still, and when each relay last said that it had no room.
type witness struct {
	mu          sync.Mutex
	stalledLong time.Time
	stalls      []stall
	full        map[string]time.Time
}

type stall struct {
	ended  time.Time
	length time.Duration
}

func (f *firm) witness(relays []relay) *witness {
	const every = 5 * time.Millisecond
	w, last := &witness{full: map[string]time.Time{}}, time.Now()
	repeat(f.T, every, func(now time.Time) {
		w.mu.Lock()
		defer w.mu.Unlock()
		if late := now.Sub(last) - every; late >= every {
			w.stalls = append(w.stalls, stall{now, late})
		}
		if now.Sub(last) >= every+longStall {
			w.stalledLong = now
		}
		last = now
	})
	repeat(f.T, 250*time.Millisecond, func(now time.Time) {
		for _, r := range relays {
			if said := get[overview.Report](r.url+"/peer/report", f.secret.Credential("report", now)).Relay; said.Ready && said.Room <= 0 {
				w.mu.Lock()
				w.full[r.url] = time.Now()
				w.mu.Unlock()
			}
		}
	})
	return w
}

// stoodStill reports whether the host has had a long stall since then.
func (w *witness) stoodStill(since time.Time) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.stalledLong.After(since)
}

// starved reports whether a relay has had no room since then, on a host that gave it cause.
func (w *witness) starved(r relay, since time.Time) bool {
	lost := w.lost(since)
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.full[r.url].After(since) && lost >= starving
}

// silenced reports whether the host has lost so much time at once, since then, that a client may rightly have left its relay.
func (w *witness) silenced(since time.Time) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	for i, last := range w.stalls {
		var lost time.Duration
		for _, s := range slices.Backward(w.stalls[:i+1]) {
			if last.ended.Sub(s.ended) > silenceSpan {
				break
			}
			lost += s.length
		}
		if last.ended.After(since) && lost >= silencing {
			return true
		}
	}
	return false
}

// lost returns how long the host has stood still since then, or just before.
func (w *witness) lost(since time.Time) (lost time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, s := range w.stalls {
		if s.ended.After(since.Add(-hearsay)) {
			lost += s.length
		}
	}
	return lost
}

// sleep returns once the host has run for so long. It waits out no more than patience of stalls.
func (w *witness) sleep(d time.Duration) {
	for began, ran := time.Now(), time.Duration(0); ran < d; ran = time.Since(began) - min(w.lost(began.Add(hearsay)), patience) {
		time.Sleep(d - ran)
		time.Sleep(10 * time.Millisecond) // for the witness to note a stall that has only just ended
	}
}

// suspect is an answer that is wrong, unless something has happened that excuses it.
type suspect struct {
	error
	excused func(since time.Time) bool
}

// misplaced describes an answer to an offer. It is only suspect if it seats the viewer, sends it on, or says that the relay is busy.
func misplaced(who string, got response, excused func(time.Time) bool) error {
	err := fmt.Errorf("%s got %d to %q: %s", who, got.StatusCode, got.Header.Get("Location"), got.body)
	if slices.Contains([]int{http.StatusCreated, http.StatusTemporaryRedirect, http.StatusMisdirectedRequest, http.StatusServiceUnavailable}, got.StatusCode) {
		return suspect{err, excused}
	}
	return err
}

// holds requires a check to pass as a whole. It is tried again only if all that was wrong is excused.
func (f *firm) holds(check func() []error) {
	f.Helper()
	for end := time.Now().Add(patience); ; {
		since, wrong := time.Now().Add(-hearsay), check()
		if len(wrong) == 0 {
			return
		}
		time.Sleep(hearsay) // for the witness to hear of it
		if time.Now().After(end) || slices.ContainsFunc(wrong, func(err error) bool { s, ok := err.(suspect); return !ok || !s.excused(since) }) {
			f.Error(errors.Join(wrong...))
			return
		}
		f.Logf("excused: %v", errors.Join(wrong...))
	}
}
