package bus

import (
	"crypto/rand"
	"maps"
	"net"
	"slices"
	"strings"
	"time"

	"github.com/nats-io/nats-server/v2/server"
)

// NATS dials a broken route again only from the end that first dialled it. If
// that end has restarted, and the servers that it names are dead, the two never
// meet again. So each server says in its name where it listens, and when one goes
// missing the others add it to their routes.

const (
	rollEvery = 500 * time.Millisecond
	// forgetAfter is how long a server that has gone missing is dialled.
	forgetAfter = time.Hour
	maxMissed   = 64
)

// serverName returns a name that no other server has, and that ends in where this one takes routes.
func serverName(m Mesh) string {
	host, port, err := net.SplitHostPort(m.Advertise)
	if err != nil { // it has no port, and with no host either the others see where it is
		host = m.Advertise
		_, port, _ = net.SplitHostPort(m.Listen)
	}
	return rand.Text() + "@" + net.JoinHostPort(host, port)
}

// routeTo returns where the far end of a route takes others, unless that changes at each start.
func routeTo(far *server.RouteInfo) (address string, ok bool) {
	_, named, _ := strings.Cut(far.RemoteName, "@")
	host, port, err := net.SplitHostPort(named)
	if host == "" {
		host = far.IP
	}
	return net.JoinHostPort(host, port), err == nil && port != "0" && port != ""
}

// rejoin keeps the servers that have gone missing among the routes, until Close.
func (e *Embedded) rejoin(mesh Mesh, log serverLog) {
	tick := time.NewTicker(rollEvery)
	defer tick.Stop()
	seen, dialled := map[string]time.Time{}, []string(nil)
	for {
		var now time.Time
		select {
		case <-e.stop:
			return
		case now = <-tick.C:
		}
		routes, _ := e.server.Routez(nil) // it never fails
		for _, far := range routes.Routes {
			address, ok := routeTo(far)
			if _, known := seen[address]; ok && !slices.Contains(mesh.Routes, address) && (known || len(seen) < maxMissed) {
				seen[address] = now
			}
		}
		maps.DeleteFunc(seen, func(_ string, at time.Time) bool { return now.Sub(at) > forgetAfter })
		// One that is back stays, since to take a route away is to close it.
		wanted := slices.DeleteFunc(slices.Sorted(maps.Keys(seen)), func(address string) bool {
			return seen[address].Equal(now) && !slices.Contains(dialled, address)
		})
		if slices.Equal(wanted, dialled) {
			continue
		}
		dialled = wanted
		wider := mesh
		wider.Routes = slices.Concat(mesh.Routes, dialled)
		options, err := e.options(wider)
		if err == nil {
			err = e.server.ReloadOptions(options)
		}
		if err != nil {
			log.Errorf("cannot add routes to %v: %v", dialled, err)
		}
	}
}
