//go:build !linux

package tap

import "net"

// othersCall cannot tell here.
func othersCall(net.Conn) bool { return false }
