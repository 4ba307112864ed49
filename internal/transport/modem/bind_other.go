//go:build !linux

package modem

import "syscall"

// On macOS and Windows a socket's source address chooses its interface.
const bindsToInterface = false

func (Place) bind(_, _ string, _ syscall.RawConn) error { return nil }
