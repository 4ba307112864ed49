//go:build !linux

package handover

import (
	"errors"
	"net"
	"os"
	"syscall"
	"time"
)

// Possible says whether this system can hand ports over.
const Possible = false

func sinceBoot() time.Duration { return time.Duration(time.Now().UnixNano()) } // no other process hears of it

func isOwnUser(*net.UnixConn) bool { return false }

func sendSockets(*net.UnixConn, byte, map[string]syscall.Conn) ([]string, error) {
	return nil, errors.ErrUnsupported
}

func receiveSockets(*net.UnixConn) (byte, []*os.File, error) { return 0, nil, errors.ErrUnsupported }
