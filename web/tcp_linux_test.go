package web_test

import (
	"bytes"
	"context"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"regexp"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/steadycast/steadycast/client"
)

// onlyTCP takes the UDP candidates out of answers.
type onlyTCP struct{}

func (onlyTCP) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := http.DefaultTransport.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	answer, err := io.ReadAll(response.Body)
	response.Body = io.NopCloser(bytes.NewReader(regexp.MustCompile(`(?mi)^a=candidate:.* udp .*\n`).ReplaceAll(answer, nil)))
	return response, err
}

// watchOverTCP starts a Go viewer, and waits for its picture and its standby. It returns which relay feeds it.
func (w *wire) watchOverTCP() (relay int) {
	var frames atomic.Int64
	v, err := client.Watch(client.WatchConfig{
		Relays: w.urls(), Camera: "mast", OnFrame: func(client.Frame) { frames.Add(1) }, Network: client.Network{HTTP: onlyTCP{}},
		Carrier: client.UDP, // or it would take a WebSocket before ICE-TCP
	})
	must(w.t, err)
	w.t.Cleanup(v.Close)
	eventually(w.t, "a picture and a standby", func() bool { return frames.Load() > 30 && v.Stats().Standby != "" })
	return slices.Index(w.urls(), v.Stats().Relay)
}

func TestOverTCPNothingLeavesTheOldRelayOnceTheNewHasBegun(t *testing.T) {
	viewers := map[string]func(*wire) int{
		"go": (*wire).watchOverTCP,
		"chromium": func(w *wire) int {
			_, relay := w.browse(noUDP)
			return relay
		},
	}
	for name, watch := range viewers {
		for fault, signal := range map[string]syscall.Signal{"cut": 0, "cut and paused": syscall.SIGSTOP, "cut and killed": syscall.SIGKILL} {
			t.Run(name+" "+fault, func(t *testing.T) {
				t.Parallel()
				onWire(t, func(w *wire) {
					old := watch(w)
					time.Sleep(time.Second) // for the standby to be named, and a bond to be given if any is
					heal, cut := w.cutTCP(old), time.Now()
					time.Sleep(100 * time.Millisecond) // for the kernel to be handed some frames
					w.signal(old, signal)

					var fresh []packet
					eventually(t, "the other relay begins", func() bool {
						fresh = w.packets(func(p packet) bool { return p.tcp && p.video && p.relay != old && p.at.After(cut) })
						return len(fresh) > 0
					})
					time.Sleep(time.Second)
					heal()
					time.Sleep(2 * time.Second) // past the kernel's next retransmission

					// A session that is dialled afresh, as the new standby, is another matter.
					lost := w.packets(func(p packet) bool { return p.tcp && p.relay == old && p.video && p.at.Before(cut) })
					stale := w.packets(func(p packet) bool { return p.tcp && p.relay == old && p.client == lost[len(lost)-1].client })
					last, first := stale[len(stale)-1].at.Sub(cut), fresh[0].at.Sub(cut)
					if t.Logf("the old relay's last packet left %v after the cut, and the new one's first after %v", last.Round(time.Millisecond), first.Round(time.Millisecond)); last > first {
						t.Error("two relays fed one viewer")
					}
				})
			})
		}
	}
}

func TestIdleConnectionsWithNoTokenKeepNoViewerOut(t *testing.T) {
	t.Parallel()
	onWire(t, func(w *wire) {
		const networks, eachRelay = 8, 2400 // more than there is room for
		var held sync.WaitGroup
		for _, relay := range w.relays {
			for i := range eachRelay {
				held.Add(1)
				go hold(t.Context(), net.IPv4(127, byte(1+i%networks), 0, 1), relay.UDP, sync.OnceFunc(held.Done))
			}
		}
		held.Wait()
		w.watchOverTCP()
	})
}

// hold keeps a connection open and says nothing on it. Whenever it is closed, it soon opens another.
func hold(ctx context.Context, from net.IP, to string, tried func()) {
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: from}}
	for ctx.Err() == nil {
		conn, err := dialer.DialContext(ctx, "tcp", to)
		if tried(); err == nil {
			conn.Read(make([]byte, 1))
			conn.Close()
		}
		time.Sleep(rand.N(time.Second))
	}
}
