//go:build !linux

package tcp

import (
	"net"
	"time"
)

// GiveUpAfter does nothing off Linux.
func GiveUpAfter(net.Conn, time.Duration) {}
