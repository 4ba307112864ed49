package server

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

type caller struct {
	net.Conn
	from   string
	closed bool
}

func (c *caller) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.ParseIP(c.from)} }
func (c *caller) Close() error         { c.closed = true; return nil }

func TestOneSiteCannotTakeEveryConnection(t *testing.T) { synctest.Test(t, takeEveryConnection) }

func takeEveryConnection(t *testing.T) {
	c := newCrowd()
	var open []*caller
	// admitted opens n connections as an http.Server would, and counts those that stay.
	admitted := func(from string, n int) (stayed int) {
		var mine []*caller
		for range n {
			time.Sleep(time.Second) // in virtual time, and slowly enough to meet no other limit
			conn := &caller{from: from}
			c.track(conn, http.StateNew)
			mine = append(mine, conn)
		}
		open = slices.DeleteFunc(append(open, mine...), func(conn *caller) bool {
			if conn.closed {
				c.track(conn, http.StateClosed)
			}
			return conn.closed
		})
		return len(slices.DeleteFunc(mine, func(conn *caller) bool { return conn.closed }))
	}
	for _, tc := range []struct {
		rule, from  string
		opens, want int
	}{
		{"an address has a limit", "203.0.113.7", connectionLimit, addressLimit},
		{"which is not its neighbour's", "203.0.113.8", 1, 1},
		{"an IPv6 network has one", "2001:db8::1", connectionLimit, addressLimit},
		{"for all its addresses", "2001:db8::2", 1, 0},
		{"a local proxy may have all the rest", "::1", connectionLimit, connectionLimit - 2*addressLimit - 1},
		{"and when none is free, an office is given room", "198.51.100.1", 800, 800},
	} {
		if got := admitted(tc.from, tc.opens); got != tc.want {
			t.Errorf("%s: %d stayed open, want %d", tc.rule, got, tc.want)
		}
	}
	c.track(open[0], http.StateClosed)
	if admitted("203.0.113.7", 2) != 1 {
		t.Error("a connection that closed did not make room for one")
	}
}

func TestOneSiteCannotTakeEveryConnectionThroughALocalProxy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCrowd()
		paced := c.pace(http.NotFoundHandler())
		connect := func(client string) *caller {
			conn := &caller{from: "127.0.0.1"}
			c.track(conn, http.StateNew)
			r := &http.Request{RemoteAddr: "127.0.0.1:1", Header: http.Header{"X-Forwarded-For": {client}}}
			paced.ServeHTTP(httptest.NewRecorder(), r.WithContext(context.WithValue(t.Context(), connKey{}, conn)))
			return conn
		}
		neighbour, first := connect("198.51.100.1"), connect("203.0.113.7")
		for range connectionLimit {
			connect("203.0.113.7")
		}
		if connect("198.51.100.2").closed {
			t.Error("a newcomer was refused")
		}
		if neighbour.closed || !first.closed {
			t.Errorf("its own was closed: %v, and its neighbour's: %v", first.closed, neighbour.closed)
		}
	})
}

func TestOneSiteCannotTakeAllTheTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCrowd()
		paced := c.pace(http.NotFoundHandler())
		// flood connects, makes requests one after another, and leaves.
		flood := func(from string, requests int) time.Duration {
			began, conn := time.Now(), &caller{from: from}
			c.track(conn, http.StateNew)
			for range requests {
				paced.ServeHTTP(httptest.NewRecorder(), &http.Request{RemoteAddr: conn.RemoteAddr().String()})
			}
			c.track(conn, http.StateClosed)
			c.sweep(time.Now())
			return time.Since(began).Round(100 * time.Millisecond)
		}
		for _, tc := range []struct {
			rule      string
			got, want time.Duration
		}{
			{"an office may all come at once", flood("203.0.113.7", requestBurst-connectionCost), 0},
			{"but not go on so, even by connecting again", flood("203.0.113.7", 3*requestRate), 3 * time.Second},
			{"a neighbour does not wait", flood("203.0.113.8", requestRate), 0},
			{"nor does a local proxy", flood("127.0.0.1", 2*requestBurst), 0},
		} {
			if tc.got != tc.want {
				t.Errorf("%s: it took %v, want %v", tc.rule, tc.got, tc.want)
			}
		}
		if c.sweep(time.Now().Add(time.Minute)); len(c.networks) > 0 {
			t.Errorf("%d networks are remembered for good", len(c.networks))
		}
	})
}

func TestOneSiteCannotTakeAllTheTimeThroughALocalProxy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		paced := newCrowd().pace(http.NotFoundHandler())
		// flood makes requests all at once, and returns how long they took and how many were dropped.
		flood := func(peer, names string, requests int) (time.Duration, int64) {
			var asking sync.WaitGroup
			var dropped atomic.Int64
			began := time.Now()
			for range requests {
				asking.Go(func() {
					defer func() {
						if recover() != nil {
							dropped.Add(1)
						}
					}()
					paced.ServeHTTP(httptest.NewRecorder(), &http.Request{RemoteAddr: peer + ":1", Header: http.Header{"X-Forwarded-For": {names}}})
				})
				synctest.Wait()
			}
			asking.Wait()
			return time.Since(began).Round(time.Second), dropped.Load()
		}
		if took, dropped := flood("127.0.0.1", "203.0.113.7", requestBurst+2*addressLimit+100); took != 8*time.Second || dropped < 99 || dropped > 101 {
			t.Errorf("a flood took %v, and %d of it were dropped", took, dropped)
		}
		if took, dropped := flood("127.0.0.1", "203.0.113.7, 203.0.113.8", requestRate); took != 0 || dropped != 0 {
			t.Errorf("a neighbour waited for %v, and lost %d", took, dropped)
		}
		if took, _ := flood("198.51.100.1", "203.0.113.7", requestRate); took != 0 {
			t.Error("a stranger's word was taken for who it is")
		}
	})
}

func TestOneSiteCannotTakeAllTheTraffic(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, megabyte := newCrowd(), make([]byte, 1<<20)
		paced := c.paceDownloads(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.Write(megabyte) }))
		fetch := func(from string, megabytes int) time.Duration {
			began := time.Now()
			for range megabytes {
				paced.ServeHTTP(&httptest.ResponseRecorder{}, &http.Request{RemoteAddr: from + ":1"})
			}
			c.sweep(time.Now())
			return time.Since(began).Round(100 * time.Millisecond)
		}
		for _, tc := range []struct {
			rule      string
			got, want time.Duration
		}{
			{"an office may all fetch the module at once", fetch("203.0.113.7", 512), 0},
			{"but not go on so", fetch("203.0.113.7", 100), 4 * time.Second},
			{"a neighbour does not wait", fetch("203.0.113.8", 100), 0},
			{"nor does a local proxy", fetch("127.0.0.1", 1000), 0},
		} {
			if tc.got != tc.want {
				t.Errorf("%s: it took %v, want %v", tc.rule, tc.got, tc.want)
			}
		}
	})
}

func TestLargeOffersTakeTurnsAndHoldUpNoOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, began := newCrowd(), time.Now()
		var read atomic.Int64
		var offers sync.WaitGroup
		for range 1000 {
			offers.Go(func() {
				if c.awaitTurn(t.Context(), 60<<10) == nil {
					read.Add(1)
				}
			})
		}
		synctest.Wait()
		if no := c.awaitTurn(t.Context(), 10<<10); no != nil || time.Since(began) > 0 {
			t.Errorf("a browser's offer waited for %v: %+v", time.Since(began), no)
		}
		if offers.Wait(); read.Load() < 100 || read.Load() > 150 || time.Since(began) > largeOfferWait {
			t.Errorf("%d were read in %v", read.Load(), time.Since(began))
		}
	})
}
