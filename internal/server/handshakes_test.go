package server

import (
	"crypto/tls"
	"net"
	"net/http"
	"net/http/httptest"
	"runtime"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/steadycast/steadycast/internal/transport"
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

func TestNoWorkIsDoneForAClientThatLeftWhileItWaited(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux is asked whether a client has left")
	}
	listener, err := net.Listen("tcp", anyLoopbackPort)
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	for _, leaves := range []bool{false, true} {
		c := newCrowd()
		c.handshakes = throttle.New(2)
		others := c.handshakes.Begin(time.Now())
		others.Step()
		client, err := net.Dial("tcp", listener.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		defer client.Close()
		if client.Write([]byte("hello")); leaves {
			client.Close()
		}
		conn, err := throttledListener{transport.Counted(listener)}.Accept()
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		c.track(tls.Server(conn, nil), http.StateNew)
		time.AfterFunc(10*patientFor, others.End)
		if _, err := conn.Read(make([]byte, 1)); (err != nil) != leaves {
			t.Errorf("the client has left: %v; and its handshake read with the error %v", leaves, err)
		}
	}
}

func TestOffersWaitAmongHandshakesAndOtherRequestsDoNot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCrowd()
		c.handshakes = throttle.New(2)
		for request, waits := range map[string]bool{"POST /whep/a": true, "POST /whip/a": true, "POST /pull/a": false, "GET /readyz": false, "DELETE /session/a": false} {
			others, began := c.handshakes.Begin(time.Now()), time.Now()
			others.Step()
			time.AfterFunc(time.Second, others.End)
			method, path, _ := strings.Cut(request, " ")
			if !c.queue(httptest.NewRequest(method, path, nil)) || time.Since(began) > 0 != waits {
				t.Errorf("%s waited %v", request, time.Since(began))
			}
			others.End()
		}
	})
}

func TestAStandbyAndAListGoAfterAViewerWhoHasNoPicture(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCrowd()
		c.handshakes = throttle.New(2)
		others := c.handshakes.Begin(time.Now())
		others.Step()
		passed := make(chan string, 2)
		go func() {
			c.queue(httptest.NewRequest("POST", "/whep/a?steered=1&insist=1&standby=1", nil))
			passed <- "a standby"
		}()
		go func() {
			c.queueList(t.Context(), 100)
			passed <- "a list"
		}()
		time.Sleep(yieldFor / 2)
		viewer := c.handshakes.Begin(time.Now())
		go viewer.Step()
		synctest.Wait()
		others.End()
		if synctest.Wait(); len(passed) > 0 {
			t.Errorf("%s went first", <-passed)
		}
		viewer.End()
	})
}
