//go:build !linux

package tap

import (
	"net"
	"time"
)

func handshakeTime(*net.TCPConn) time.Duration { return 0 }
