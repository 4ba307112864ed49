package server

import (
	"crypto/tls"
	"net/http"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/steadycast/steadycast/internal/transport/throttle"
)

// eager is a connection that always has something to read.
type eager struct{ caller }

func (*eager) Read(b []byte) (int, error)  { return len(b), nil }
func (*eager) Write(b []byte) (int, error) { return len(b), nil }

// shake begins a handshake of a millisecond, and says when that ended, or closes the channel if it was dropped.
func shake(c *crowd, from string) <-chan time.Time {
	conn, ended := &throttledConn{Conn: &eager{caller{from: from}}}, make(chan time.Time, 1)
	c.track(tls.Server(conn, nil), http.StateNew)
	go func() {
		defer close(ended)
		defer conn.Close()
		if _, err := conn.Read(make([]byte, 1)); err == nil {
			time.Sleep(time.Millisecond)
			ended <- time.Now()
		}
	}()
	synctest.Wait()
	return ended
}

func TestOneNetworksStormIsServedInOrderAndHoldsUpNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, began := newCrowd(), time.Now()
		c.handshakes = throttle.New(2)
		storm := make([]<-chan time.Time, 1000)
		for i := range storm {
			storm[i] = shake(c, "203.0.113.7")
		}
		if took := (<-shake(c, "198.51.100.1")).Sub(began); took != 2*time.Millisecond {
			t.Errorf("another network's handshake took %v", took)
		}
		var ends []time.Time
		for _, ended := range storm {
			ends = append(ends, <-ended)
		}
		if last := ends[len(ends)-1].Sub(began); !slices.IsSortedFunc(ends, time.Time.Compare) || last != 1001*time.Millisecond {
			t.Errorf("the storm was out of order, or took %v", last)
		}
	})
}

func TestNoWorkIsDoneForAClientThatIsAboutToGiveUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCrowd()
		c.handshakes = throttle.New(2)
		others := c.handshakes.Begin(time.Now())
		others.Step()
		ended := shake(c, "203.0.113.7")
		time.Sleep(requestLimit)
		others.End()
		if _, served := <-ended; served {
			t.Error("it was served")
		}
	})
}
