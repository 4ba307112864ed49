// Package modem opens sockets that keep to one of a machine's network interfaces, whatever its routes prefer.
// An interface may be absent, come back, or change its address, so it is looked up anew for each socket.
package modem

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strings"
	"sync"

	"github.com/steadycast/steadycast/internal/protocol/session"
)

// Modem is one way out of this machine.
type Modem struct {
	Name    string // an interface's, or one of its addresses
	Metered bool   // it is for when the others fail

	mu     sync.Mutex
	at     Place // of its newest UDP socket
	conns  []*net.TCPConn
	record record
}

// Set is a client's modems, in the order of their [session.Path].
type Set []*Modem

// Check returns an error for a set that cannot be meant. A modem that is absent is no error, since it may yet come.
func (s Set) Check() error {
	if len(s) > session.MaxPaths {
		return fmt.Errorf("%d paths are too many; give up to %d", len(s), session.MaxPaths)
	}
	seen := map[Place]string{}
	for i, m := range s {
		if err := checkName(m.Name); err != nil {
			return err
		}
		if slices.ContainsFunc(s[:i], func(other *Modem) bool { return other.Name == m.Name }) {
			return fmt.Errorf("the path %q is given twice", m.Name)
		}
		if at, err := m.Locate(); err == nil && seen[at] != "" {
			return fmt.Errorf("the paths %q and %q are the same one", seen[at], m.Name)
		} else if err == nil {
			seen[at] = m.Name
		}
	}
	if len(s) > 0 && !slices.ContainsFunc(s, func(m *Modem) bool { return !m.Metered }) {
		return errors.New("a metered path only rescues others; name one that is not metered too")
	}
	return nil
}

func checkName(name string) error {
	addr, err := netip.ParseAddr(name)
	if err == nil && (addr.IsUnspecified() || addr.IsMulticast() || addr.IsLinkLocalUnicast()) {
		return fmt.Errorf("the path %q is no address that a relay can answer; give the interface's name, or its own address", name)
	}
	if err != nil && (strings.ContainsAny(name, ":/") || strings.Trim(name, "0123456789.") == "" || strings.TrimSpace(name) != name) {
		return fmt.Errorf("the path %q is neither an interface nor an address; give one such as wwan0 or 192.168.8.100, with no port or prefix", name)
	}
	return nil
}

// Place is where a modem is at the moment. A socket is good for as long as that stays the same.
type Place struct {
	Interface string
	index     int        // changes when the interface is unplugged and comes back
	Addr      netip.Addr // IPv4, if it has both kinds
}

// Locate returns where the modem is, or why it cannot be used. It may wait for the kernel.
func (m *Modem) Locate() (Place, error) {
	interfaces, err := net.Interfaces()
	if err != nil {
		return Place{}, err
	}
	named, _ := netip.ParseAddr(m.Name)
	var names []string
	for _, each := range interfaces {
		if names = append(names, each.Name); !named.IsValid() && each.Name != m.Name {
			continue
		}
		switch at := (Place{each.Name, each.Index, addressOf(each, named.Unmap())}); {
		case named.IsValid() && !at.Addr.IsValid():
		case each.Flags&net.FlagUp == 0:
			return Place{}, errors.New("its interface is down")
		case !at.Addr.IsValid():
			return Place{}, errors.New("it has no address")
		default:
			return at, nil
		}
	}
	if named.IsValid() {
		return Place{}, errors.New("no interface has that address")
	}
	return Place{}, fmt.Errorf("there is no such interface; this machine has %s", strings.Join(names, ", "))
}

// addressOf returns the named address if the interface has it, or with none named its best.
func addressOf(on net.Interface, named netip.Addr) (best netip.Addr) {
	prefixes, _ := on.Addrs() // it may have just gone
	for _, each := range prefixes {
		prefix, _ := netip.ParsePrefix(each.String())
		addr := prefix.Addr()
		if (addr == named || !named.IsValid() && !addr.IsLinkLocalUnicast()) && (!best.IsValid() || addr.Is4() && !best.Is4()) {
			best = addr
		}
	}
	return best
}

// source returns the address that a socket is bound to. Where it can be bound to the interface instead, it serves both kinds.
func (m *Modem) source(at Place) net.IP {
	if bindsToInterface && at.Interface == m.Name {
		return nil
	}
	return at.Addr.AsSlice()
}

// Listen opens a UDP socket there.
func (m *Modem) Listen(at Place) (net.PacketConn, error) {
	m.mu.Lock()
	moved := m.at != at && m.at != Place{}
	m.at = at
	if m.mu.Unlock(); moved {
		m.HangUp()
	}
	config := net.ListenConfig{Control: at.bind}
	return config.ListenPacket(context.Background(), "udp", (&net.UDPAddr{IP: m.source(at)}).String())
}
