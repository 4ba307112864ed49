package connlimit

import (
	"net"
	"net/http"
	"net/netip"
	"sync"
)

// ConnState returns an http.Server's hook. Beyond the limit it hangs up on one from the network that holds most, so a stranger's flood ends only its own.
func ConnState(most int) func(net.Conn, http.ConnState) {
	var mu sync.Mutex
	open := New[net.Conn](most)
	return func(conn net.Conn, state http.ConnState) {
		mu.Lock()
		defer mu.Unlock()
		switch state {
		case http.StateNew:
			from, _ := netip.ParseAddrPort(conn.RemoteAddr().String())
			if evicted, full := open.Add(conn, from.Addr()); full {
				go evicted.Close() // TLS writes as it closes
			}
		case http.StateClosed:
			open.Remove(conn)
		}
	}
}
