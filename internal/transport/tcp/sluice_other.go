//go:build !linux

package tcp

import (
	"errors"
	"net"
	"os"
	"time"
)

// Only Linux says how much room a connection's window has, so elsewhere writes go straight to the kernel.

func tellsWindow(net.Conn) bool { return false }

type window struct{}

func (window) room(net.Conn, int) int { return 0 }

func (window) backlog(conn net.Conn, held int) time.Duration { return backlog(conn, held) }

func (window) wrote() {}

func sendNow(net.Conn, []byte) (int, error) { return 0, errors.ErrUnsupported }

func newPages() *os.File { return nil }

func lendNow(net.Conn, *os.File, int64, []byte) (int, error) { return 0, errors.ErrUnsupported }

func freePages(*os.File, int64, int64) error { return errors.ErrUnsupported }
