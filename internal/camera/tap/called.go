package tap

import (
	"net"

	"golang.org/x/net/ipv4"
	"golang.org/x/net/ipv6"
)

// A socket that listens on every address answers from the one that the routes choose. A caller hears only the one that it called.

// controlRoom holds what both families say of a datagram.
const controlRoom = 256

// askWhatIsCalled has datagrams come with the address that they were sent to, where the system can tell.
func askWhatIsCalled(socket *net.UDPConn) {
	_ = ipv4.NewPacketConn(socket).SetControlMessage(ipv4.FlagDst, true)
	_ = ipv6.NewPacketConn(socket).SetControlMessage(ipv6.FlagDst, true)
}

// answerFrom takes what came with a datagram, and returns what to send with its answers, or nil.
func answerFrom(control []byte) []byte {
	var four ipv4.ControlMessage
	if four.Parse(control) == nil && four.Dst != nil {
		return (&ipv4.ControlMessage{Src: four.Dst}).Marshal()
	}
	var six ipv6.ControlMessage
	if six.Parse(control) == nil && six.Dst != nil {
		return (&ipv6.ControlMessage{Src: six.Dst}).Marshal()
	}
	return nil
}
