package server_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/protocol/token"
	"github.com/steadycast/steadycast/lab/footage"
)

// tooSoon returns a viewer that was refused a token, since the relay has yet to get its key.
func (f *firm) tooSoon(r relay, carrier client.Carrier) (v *viewer, next *token.Signer, bearer string) {
	v, next = f.watch(r, "drone", client.WatchConfig{Carrier: carrier}), token.NewSigner()
	v.awaitVideo()
	bearer = testkit.Must(next.Sign("", watching("*"), time.Now().Add(time.Hour)))
	for range 2 {
		if err := v.Renew(f.Context(), bearer); !errors.Is(err, client.ErrRefused) {
			f.Fatalf("Renew gave %v", err)
		}
	}
	return v, next, bearer
}

func TestATokenThatCameBeforeItsKeyIsUsedOnceTheOldOneIsDenied(t *testing.T) {
	for _, carrier := range []client.Carrier{client.UDP, client.WebSocket} {
		t.Run(string(carrier), func(t *testing.T) {
			f := newFirm(t)
			staying, leaving := f.signer, token.NewSigner()
			f.write(f.keys, staying.PublicPEM(), leaving.PublicPEM())
			r := f.lone()
			f.publish(r, "drone", footage.Pipeline())
			f.signer = leaving
			v, next, _ := f.tooSoon(r, carrier)
			first := v.got()[0].Session

			f.write(f.keys, staying.PublicPEM(), next.PublicPEM())
			v.await("video with the new token", func(frame client.Frame) bool { return frame.Session != first })
		})
	}
}

func TestATokenThatCameBeforeItsKeyCanBeShownAgain(t *testing.T) {
	watched(t, func(f *firm, r relay) {
		v, next, bearer := f.tooSoon(r, client.Auto)
		f.write(f.keys, f.signer.PublicPEM(), next.PublicPEM())
		eventually(t, "it is taken", func() bool { return v.Renew(t.Context(), bearer) == nil })
		v.awaitSameSession()
	})
}

func TestARefusedTokenIsNotTakenMerelyBecauseNoRelayCanBeAsked(t *testing.T) {
	f := newFirm(t)
	r := f.lone()
	f.publish(r, "drone", footage.Pipeline())
	v, _, bearer := f.tooSoon(r, client.Auto)
	r.Close()
	eventually(t, "it is still refused, once the session has gone", func() bool {
		err := v.Renew(t.Context(), bearer)
		if err == nil {
			t.Fatal("it was taken")
		}
		return errors.Is(err, client.ErrRefused)
	})
}

func TestABadTokenThatNoRelayCouldJudgeDoesNotDisplaceAGoodOne(t *testing.T) {
	for _, bad := range []string{"forged", "two\nlines"} {
		t.Run(bad, func(t *testing.T) {
			f := newFirm(t)
			r := f.lone()
			f.publish(r, "drone", footage.Pipeline())
			f.publish(r, "crane", footage.Pipeline())
			v := f.watch(r, "drone", client.WatchConfig{})
			v.awaitVideo()
			unanswered, cancel := context.WithCancel(t.Context())
			cancel()
			v.Renew(unanswered, bad)
			v.Hop("crane") // which takes a new session
			v.await("the other camera", func(frame client.Frame) bool { return frame.Camera == "crane" })

			v.Renew(unanswered, bad)
			if err := v.Renew(t.Context(), bad); !errors.Is(err, client.ErrRefused) {
				t.Errorf("Renew gave %v", err)
			}
			v.Hop("drone")
			v.await("the first camera", func(frame client.Frame) bool { return frame.Camera == "drone" })
		})
	}
}

// forgetful answers renewals as a relay does that has been restarted.
type forgetful struct{ has atomic.Bool }

func (f *forgetful) RoundTrip(r *http.Request) (*http.Response, error) {
	if f.has.Load() && r.Method == http.MethodPatch {
		return &http.Response{StatusCode: http.StatusNotFound, Body: http.NoBody, Request: r}, nil
	}
	return http.DefaultTransport.RoundTrip(r)
}

func TestASessionThatHasEndedVouchesForNoToken(t *testing.T) {
	for _, refusedBefore := range []bool{false, true} {
		t.Run(fmt.Sprint("refused before: ", refusedBefore), func(t *testing.T) {
			f := newFirm(t)
			r, restarted := f.lone(), new(forgetful)
			f.publish(r, "drone", footage.Pipeline())
			f.publish(r, "crane", footage.Pipeline())
			v := f.watch(r, "drone", client.WatchConfig{Carrier: client.UDP, Network: client.Network{HTTP: restarted}})
			v.awaitVideo()
			if refusedBefore {
				v.Renew(t.Context(), "forged")
			}
			restarted.has.Store(true)
			if err := v.Renew(t.Context(), "forged"); refusedBefore && err == nil {
				t.Fatal("it was taken")
			}
			v.Hop("crane")
			v.await("the other camera", func(frame client.Frame) bool { return frame.Camera == "crane" })
		})
	}
}
