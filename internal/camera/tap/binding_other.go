//go:build !unix

package tap

import "net"

func share(uintptr) {}

// listenAtGroup binds every address, since Windows gives a socket only the groups that it has joined itself.
func listenAtGroup(group *net.UDPAddr, _ *net.Interface, _ bool) (net.PacketConn, error) {
	if group.IP.To4() != nil {
		return net.ListenPacket("udp4", group.String())
	}
	return net.ListenPacket("udp6", group.String())
}
