//go:build !linux

package transport

import (
	"errors"
	"net"
)

// Only Linux says how much room a connection's window has, so elsewhere writes go straight to the kernel.

func tellsWindow(net.Conn) bool { return false }

func windowRoom(net.Conn) int { return 0 }

func sendNow(net.Conn, []byte) (int, error) { return 0, errors.ErrUnsupported }
