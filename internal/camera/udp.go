package camera

import (
	"net"
	"net/netip"
	"strings"

	"github.com/steadycast/steadycast/internal/camera/tap"
)

// unicast returns how a tap can listen for a udp:// source in ffmpeg's place, and the options that are left
// for ffmpeg. It returns false if ffmpeg's own socket must choose where it listens, or to whom.
func (a address) unicast() (b tap.Binding, rest string, ok bool) {
	u, ok := a.place()
	host := net.ParseIP(u.Hostname()) // any other name might be a group's
	if !ok || a.scheme != "udp" || host.IsMulticast() || host == nil && u.Hostname() != "" && u.Hostname() != "localhost" {
		return b, "", false
	}
	hosts := func(list string) (all []netip.Addr) {
		for name := range strings.SplitSeq(list, ",") {
			host, err := netip.ParseAddr(name)
			all, ok = append(all, host.Unmap()), ok && err == nil
		}
		return all
	}
	b.Port = u.Port()
	var left []string
	_, options, _ := strings.Cut(a.rest, "?")
	for option := range strings.SplitSeq(options, "&") {
		switch key, value, _ := strings.Cut(option, "="); key {
		case "localaddr":
			b.Host = value
		case "localport":
			b.Port = value
		case "sources":
			b.Only = hosts(value)
		case "block":
			b.Never = hosts(value)
		case "connect", "reuse", "reuse_socket", "local_port":
			ok = ok && value == "0"
		default:
			left = append(left, option)
		}
	}
	return b, "?" + strings.Join(left, "&"), ok && b.Port != ""
}
