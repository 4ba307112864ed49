package link

import (
	"fmt"
	"os"
	"os/exec"

	"golang.org/x/sys/unix"
)

// openMirror returns a TUN device to which the mirrored addresses are routed, also from loopback.
func openMirror() (*os.File, error) {
	const name = "mirror"
	fd, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, fmt.Errorf("/dev/net/tun: %w", err)
	}
	request, _ := unix.NewIfreq(name) // which fails only for a long name
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	if err = unix.IoctlIfreq(fd, unix.TUNSETIFF, request); err == nil {
		err = os.WriteFile("/proc/sys/net/ipv4/conf/"+name+"/route_localnet", []byte("1"), 0)
	}
	if err == nil {
		err = exec.Command("ip", "link", "set", name, "txqueuelen", "10000", "up").Run()
	}
	if err == nil {
		err = exec.Command("ip", "route", "add", mirrored.String(), "dev", name).Run()
	}
	if err != nil {
		unix.Close(fd)
		return nil, fmt.Errorf("making a TUN device: %w", err)
	}
	return os.NewFile(uintptr(fd), name), nil
}
