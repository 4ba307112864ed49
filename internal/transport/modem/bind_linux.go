package modem

import (
	"cmp"
	"os"
	"syscall"
)

const bindsToInterface = true

// bind needs no privilege since Linux 5.7. An address alone would not do: the routes choose the interface, whatever the source.
func (at Place) bind(_, _ string, socket syscall.RawConn) error {
	var refused error
	err := socket.Control(func(fd uintptr) { refused = syscall.BindToDevice(int(fd), at.Interface) })
	return cmp.Or(err, os.NewSyscallError("SO_BINDTODEVICE", refused))
}
