//go:build unix

package tap

import (
	"net"
	"os"
	"syscall"
)

// share lets others bind a socket's port. If it fails, so does the second to try.
func share(socket uintptr) {
	_ = syscall.SetsockoptInt(int(socket), syscall.SOL_SOCKET, syscall.SO_REUSEADDR, 1)
}

// listenAtGroup binds the group's own address. Package net binds every
// address, and would hear each group that this machine has joined on that port.
func listenAtGroup(group *net.UDPAddr, via *net.Interface, shared bool) (net.PacketConn, error) {
	var family int
	var at syscall.Sockaddr
	if ip := group.IP.To4(); ip != nil {
		family, at = syscall.AF_INET, &syscall.SockaddrInet4{Port: group.Port, Addr: [4]byte(ip)}
	} else {
		scoped := &syscall.SockaddrInet6{Port: group.Port, Addr: [16]byte(group.IP)}
		if via != nil {
			scoped.ZoneId = uint32(via.Index)
		}
		family, at = syscall.AF_INET6, scoped
	}
	syscall.ForkLock.RLock() // or an ffmpeg could inherit it
	socket, err := syscall.Socket(family, syscall.SOCK_DGRAM, 0)
	if err == nil {
		syscall.CloseOnExec(socket)
	}
	syscall.ForkLock.RUnlock()
	if err != nil {
		return nil, os.NewSyscallError("socket", err)
	}
	file := os.NewFile(uintptr(socket), "group")
	defer file.Close()
	if shared {
		share(uintptr(socket))
	}
	err = syscall.Bind(socket, at)
	if scoped, ok := at.(*syscall.SockaddrInet6); ok && err == syscall.EINVAL { // a link's own group, and no link was named
		err = syscall.Bind(socket, &syscall.SockaddrInet6{Port: scoped.Port})
	}
	if err != nil {
		return nil, os.NewSyscallError("bind", err)
	}
	return net.FilePacketConn(file)
}
