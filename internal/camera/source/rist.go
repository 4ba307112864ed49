package source

import (
	"cmp"
	"context"
	"errors"
	"net"
	"net/netip"
	"net/url"
	"runtime"
	"strconv"
	"strings"
	"time"

	"github.com/steadycast/steadycast/internal/camera/address"
	"github.com/steadycast/steadycast/internal/camera/remux"
	"github.com/steadycast/steadycast/internal/camera/tap"
)

// dialRIST has ffmpeg receive a rist:// source by way of a tap. With an @ before its host, the source calls us.
func (s dialer) dialRIST(ctx context.Context, a address.URL) (*connection, error) {
	if runtime.GOOS == "windows" { // where nothing shows whose a port is
		return nil, errors.New("RIST needs Linux or macOS")
	}
	if strings.Contains(a.Rest, "miface=") {
		return nil, errors.New("name the interface by its address: as the URL's host, or for a multicast group as localaddr=")
	}
	b, rest, err := a.Binding(ctx, net.DefaultResolver.LookupNetIP)
	if err != nil {
		return nil, s.Discreet(err)
	}
	var called *net.UDPAddr
	if place, _ := a.Place(); a.User == "" {
		if called, err = net.ResolveUDPAddr("udp", place.Host); err != nil {
			return nil, s.Discreet(err)
		}
		b = tap.Binding{Port: "0", Peers: []netip.AddrPort{netip.AddrPortFrom(called.AddrPort().Addr().Unmap().WithZone(""), uint16(called.Port))}}
	} else if !b.Group.IsValid() {
		b.Host = cmp.Or(b.Host, place.Hostname())
	}
	if !strings.Contains(rest, "username=") {
		a.User = ""
	}
	t, err := tap.OpenRIST(b, called, a.User != "", ristBuffer(rest))
	if err != nil {
		return nil, err
	}
	inner := address.URL{Scheme: "rist", User: a.User, Host: t.Inner.Host, Rest: strings.TrimSuffix(rest, "?")}
	r, err := remux.ReceiveRIST(ctx, inner, t)
	if err != nil {
		return nil, s.Discreet(err)
	}
	if s.Listens() { // it may be hours before anything is sent
		r.Await()
	}
	config := s.config()
	config.Link, config.Lossy = t, true
	c, err := s.takePipe(ctx, config, r)
	return c, s.Discreet(err)
}

// ristBuffer returns the longest that librist may hold packets back, given a URL's options. The sender has no say in it.
func ristBuffer(options string) time.Duration {
	values, _ := url.ParseQuery(strings.TrimPrefix(options, "?"))
	given := func(key string, otherwise time.Duration) time.Duration {
		if ms, err := strconv.ParseUint(values.Get(key), 10, 31); err == nil {
			return time.Duration(ms) * time.Millisecond
		}
		return otherwise
	}
	both := given("buffer", time.Second)
	return max(given("buffer-min", both), given("buffer-max", both))
}
