package bench

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

// The floor is the work that no relay can avoid: encrypting a packet, and handing
// it to the kernel with the rest of its frame in one call.
const (
	floorViewers, floorFrames, framePackets = 300, 100, 12
	headerSize, payloadSize, tagSize        = 24, 1200, 16
	packetSize                              = headerSize + payloadSize + tagSize
)

// drain is a viewer reduced to a socket and a key.
type drain struct {
	socket int
	addr   unix.Sockaddr
	key    cipher.AEAD
}

// measureFloor returns the floor's CPU time for one packet on this machine.
func measureFloor() (time.Duration, error) {
	runtime.LockOSThread() // whose clock is read
	defer runtime.UnlockOSThread()
	drains := make([]drain, 1+floorViewers)
	for i := range drains {
		if err := drains[i].open(); err != nil {
			return 0, err
		}
		defer unix.Close(drains[i].socket)
	}
	out, viewers := drains[0].socket, drains[1:]
	if err := unix.SetsockoptInt(out, unix.SOL_UDP, unix.UDP_SEGMENT, packetSize); err != nil {
		return 0, fmt.Errorf("this kernel has no UDP segmentation offload: %w", err)
	}
	payload, frame, nonce := make([]byte, payloadSize), make([]byte, framePackets*packetSize), make([]byte, 12)
	var spent time.Duration
	for n := range floorFrames {
		began := threadTime()
		for _, v := range viewers {
			for i := range framePackets {
				binary.BigEndian.PutUint32(nonce, uint32(n*framePackets+i))
				header := frame[i*packetSize:][:headerSize]
				v.key.Seal(header[headerSize:], nonce, payload, header)
			}
			if err := unix.Sendto(out, frame, 0, v.addr); err != nil {
				return 0, err
			}
		}
		spent += threadTime() - began
		for _, v := range viewers {
			for left := framePackets; left > 0; {
				switch size, err := unix.Read(v.socket, frame); {
				case err != nil:
					return 0, fmt.Errorf("a packet did not arrive whole: %w", err)
				case size == packetSize: // any other was meant for whoever had the port before
					left--
				}
			}
		}
	}
	return spent / (floorFrames * floorViewers * framePackets), nil
}

func (d *drain) open() (err error) {
	key := make([]byte, 16)
	rand.Read(key)
	block, _ := aes.NewCipher(key) // the key's size is right
	d.key, _ = cipher.NewGCM(block)
	if d.socket, err = unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0); err != nil {
		return err
	}
	err = errors.Join(
		unix.SetsockoptTimeval(d.socket, unix.SOL_SOCKET, unix.SO_RCVTIMEO, &unix.Timeval{Sec: 5}),
		unix.Bind(d.socket, &unix.SockaddrInet4{Addr: [4]byte{127, 0, 0, 1}}))
	if err == nil {
		d.addr, err = unix.Getsockname(d.socket)
	}
	if err != nil {
		unix.Close(d.socket)
	}
	return err
}

func threadTime() time.Duration {
	var t unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &t) // fails only for a clock that does not exist
	return time.Duration(t.Nano())
}
