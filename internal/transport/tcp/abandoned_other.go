//go:build !linux

package tcp

import "net"

// Abandoned reports whether the far end is known to have closed or reset a connection. Here it never is.
func Abandoned(net.Conn) bool { return false }
