package webhook

import (
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
)

func TestEveryRelayTriesAnEventInTurn(t *testing.T) {
	var tried []int
	for waited := time.Second; waited < 3*time.Minute; waited += turnLasts {
		for place := range 3 {
			if (Turn{place, 3}).HasCome(waited) {
				tried = append(tried, place)
			}
		}
	}
	if !slices.Equal(tried, []int{0, 1, 2, 0, 1}) {
		t.Errorf("in three minutes it is tried by %v", tried)
	}
}

// sendingRelay is a Sender whose way to the receiver can be cut.
type sendingRelay struct {
	cut   atomic.Bool
	calls atomic.Int32
}

func startSending(t *testing.T, l *Ledger, ours func(Waiting) bool) *sendingRelay {
	r, s := &sendingRelay{}, testkit.Must(NewSender("http://127.0.0.1", "whsec_"+strings.Repeat("abcd", 8)))
	s.client.Transport = roundTripper(func(*http.Request) (*http.Response, error) {
		if r.calls.Add(1); r.cut.Load() {
			return nil, io.EOF
		}
		return &http.Response{StatusCode: http.StatusOK, Body: http.NoBody}, nil
	})
	go s.Run(t.Context(), l, ours, func(error) {})
	return r
}

func TestARelayThatReachesTheReceiverSendsUntilTheJudgeDoesAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := NewLedger(1)
		judge, second, third := startSending(t, l, Waiting.Copied), startSending(t, l, Turn{0, 2}.Sends), startSending(t, l, Turn{1, 2}.Sends)
		flap := func(camera string, events int) {
			for range events {
				l.Merge(Event{ID: fmt.Sprint(time.Now()), At: time.Now().UnixMilli(), Data: Data{Camera: camera}})
				time.Sleep(6 * time.Second)
			}
			if l.Last()[camera].Done == 0 {
				t.Fatalf("the last of %d events of %s has waited for 6 s", events, camera)
			}
		}
		judge.cut.Store(true)
		second.cut.Store(true)
		flap("drone", 20)
		flap("mast", 1)

		judge.cut.Store(false)
		before := second.calls.Load() + third.calls.Load()
		flap("drone", 5)
		judge.cut.Store(true)
		l.Merge(Event{ID: "last", Data: Data{Camera: "crane"}})
		time.Sleep(turnLasts - time.Second)
		if calls := second.calls.Load() + third.calls.Load() - before; calls > 0 {
			t.Errorf("once the judge had delivered again, the others made %d calls out of turn", calls)
		}
	})
}
