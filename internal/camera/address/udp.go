package address

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strconv"
	"strings"

	"github.com/steadycast/steadycast/internal/camera/tap"
)

// resolver is net.Resolver's LookupNetIP.
type resolver func(ctx context.Context, network, host string) ([]netip.Addr, error)

// Binding returns how a tap must listen for a source over UDP in ffmpeg's place, and the options that are left for ffmpeg.
func (a URL) Binding(ctx context.Context, resolve resolver) (b tap.Binding, rest string, err error) {
	hosts := func(list string) (all []netip.Addr) {
		for name := range strings.FieldsFuncSeq(list, func(r rune) bool { return r == ',' }) {
			if host, notOne := netip.ParseAddr(name); notOne == nil {
				all = append(all, host.Unmap())
				continue
			}
			found, failed := resolve(ctx, "ip", name)
			for _, host := range found {
				all = append(all, host.Unmap())
			}
			err = cmp.Or(err, failed)
		}
		return all
	}
	u, _ := a.Place()
	named := hosts(u.Hostname())
	if i := slices.IndexFunc(named, netip.Addr.IsMulticast); i >= 0 {
		b.Group, b.Shared = named[i], true
	}
	b.Port = u.Port()
	var left []string
	var connected bool
	_, options, _ := strings.Cut(a.Rest, "?")
	for option := range strings.SplitSeq(options, "&") {
		key, value, _ := strings.Cut(option, "=")
		switch on := value != "0" && value != "false"; key {
		case "localaddr":
			b.Host = value
		case "localport", "local_port", "localrtpport":
			if port, _ := strconv.Atoi(value); port > 0 && !b.Group.IsValid() {
				b.Port = value
			}
		case "sources":
			b.Only = hosts(value)
		case "block":
			b.Never = hosts(value)
		case "reuse", "reuse_socket":
			b.Shared = on
		case "connect":
			connected = on
		default:
			left = append(left, option)
		}
	}
	if port, _ := strconv.ParseUint(u.Port(), 10, 16); connected && !b.Group.IsValid() {
		for _, host := range named {
			b.Peers = append(b.Peers, netip.AddrPortFrom(host.WithZone(""), uint16(port)))
		}
	}
	if b.Port == "" {
		err = fmt.Errorf("the source needs a port, as in %s://:1234", a.Scheme)
	}
	return b, "?" + strings.Join(left, "&"), err
}

// IsOurs reports whether a host is one address of this machine. What is sent to another is another camera's.
func IsOurs(ctx context.Context, host string) bool {
	named, _ := net.DefaultResolver.LookupIP(ctx, "ip", host)
	own, _ := net.InterfaceAddrs()
	return slices.ContainsFunc(named, func(ip net.IP) bool {
		return ip.IsLoopback() || slices.ContainsFunc(own, func(a net.Addr) bool { n, ok := a.(*net.IPNet); return ok && n.IP.Equal(ip) })
	})
}
