package main

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/lab/netem"
)

// The flows of a download go to consecutive ports from this one.
const firstPort = 5000

// measureDownloads runs them all at once.
func measureDownloads() ([]download, error) {
	all := downloads()
	errs := make([]error, len(all))
	var running sync.WaitGroup
	for i := range all {
		running.Go(func() { errs[i] = all[i].measure(i) })
	}
	running.Wait()
	return all, errors.Join(errs...)
}

// measure runs the download with the kernel's senders, on the subnet with this number.
func (d *download) measure(subnet int) error {
	spec, err := d.spec()
	if err != nil {
		return err
	}
	spec.Cross = nil
	near, far := fmt.Sprintf("10.213.%d.1", subnet), fmt.Sprintf("10.213.%d.2", subnet)
	tun, err := openTUN(fmt.Sprint("mirror", subnet), near, far)
	if err != nil {
		return err
	}
	defer tun.Close()
	m := mirror{tun: tun, start: time.Now(), bench: newBench(spec, d.Video, 1), back: spec.ReverseDelay(), flows: make([]netem.Tally, d.Flows)}
	errs := make([]error, d.Flows+1)
	var running sync.WaitGroup
	for i := range d.Flows {
		running.Go(func() { errs[i] = flood(near, far, firstPort+i, d.Flavour, m.start.Add(runLength)) })
	}
	errs[d.Flows] = m.run()
	running.Wait()
	d.Kernel, d.Late = m.bench.figures(m.flows), round(100*float64(m.late.Load())/float64(m.all.Load()))
	return errors.Join(errs...)
}

// flood sends all that it can to a port at far, which the mirror leads back to near.
func flood(near, far string, port int, flavour string, until time.Time) error {
	listener, err := net.Listen("tcp", fmt.Sprint(near, ":", port))
	if err != nil {
		return err
	}
	defer listener.Close()
	go func() {
		if c, err := listener.Accept(); err == nil {
			_ = c.SetDeadline(until)
			_, _ = io.Copy(io.Discard, c) // until the deadline
		}
	}()
	dialer := net.Dialer{Deadline: until, Control: func(_, _ string, raw syscall.RawConn) (err error) {
		return errors.Join(raw.Control(func(fd uintptr) {
			err = unix.SetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION, flavour)
		}), err)
	}}
	c, err := dialer.Dial("tcp", fmt.Sprint(far, ":", port))
	if err != nil {
		return fmt.Errorf("%s: %w", flavour, err)
	}
	defer c.Close()
	err = c.SetDeadline(until)
	for zeros := make([]byte, 1448*64); err == nil; {
		_, err = c.Write(zeros)
	}
	if errors.Is(err, os.ErrDeadlineExceeded) {
		return nil
	}
	return err
}

// mirror gives the kernel back its own packets with their addresses swapped, which
// leaves the checksums right. Data crosses the bench on the way. The bottleneck is
// not a qdisc, because TCP holds back rather than overflow a queue on its own host.
type mirror struct {
	tun   *os.File
	start time.Time
	bench *bench
	back  time.Duration
	flows []netem.Tally

	all, late atomic.Int64 // packets given back
}

type delayed struct {
	due    time.Duration
	packet []byte
}

func (m *mirror) run() error {
	const inFlight = 1 << 14 // far more than any of the links holds
	data, acks := make(chan delayed, inFlight), make(chan delayed, inFlight)
	defer close(data)
	defer close(acks)
	go m.deliver(data)
	go m.deliver(acks)
	err := m.tun.SetReadDeadline(m.start.Add(runLength))
	for err == nil {
		p, n := make([]byte, netem.MTU), 0
		if n, err = m.tun.Read(p); n < 40 || p[0] != 0x45 || p[9] != unix.IPPROTO_TCP {
			continue
		}
		now, source := time.Since(m.start), [4]byte(p[12:16])
		copy(p[12:16], p[16:20])
		copy(p[16:20], source[:])
		flow := int(binary.BigEndian.Uint16(p[22:])) - firstPort
		if flow < 0 || flow >= len(m.flows) {
			acks <- delayed{now + m.back, p[:n]}
			continue
		}
		m.bench.advance(now)
		if fate := m.bench.enter(now, units.Bytes(n), &m.flows[flow]); fate.Verdict == netem.Delivered {
			data <- delayed{time.Duration(fate.Arrives), p[:n]}
		}
	}
	if !errors.Is(err, os.ErrDeadlineExceeded) {
		return err
	}
	m.bench.advance(runLength)
	return nil
}

func (m *mirror) deliver(line <-chan delayed) {
	for d := range line {
		sleepUntil(m.start.Add(d.due))
		if m.all.Add(1); time.Since(m.start)-d.due > 2*time.Millisecond {
			m.late.Add(1)
		}
		_, _ = m.tun.Write(d.packet) // it fails once the run is over
	}
}

func openTUN(name, near, far string) (*os.File, error) {
	fd, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, fmt.Errorf("/dev/net/tun: %w", err)
	}
	request, err := unix.NewIfreq(name)
	if err == nil {
		request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
		err = unix.IoctlIfreq(fd, unix.TUNSETIFF, request)
	}
	if err == nil {
		err = errors.Join(run("ip address add %s peer %s dev %s", near, far, name), run("ip link set %s txqueuelen 10000 up", name))
	}
	if err != nil {
		unix.Close(fd)
		return nil, fmt.Errorf("%s: %w", name, err)
	}
	return os.NewFile(uintptr(fd), name), nil
}
