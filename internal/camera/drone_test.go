package camera

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
)

// drone burns the time into each picture, as bands of grey, and streams it with ffmpeg.
type drone struct {
	tookOff time.Time
	radio   time.Duration // from the lens to the encoder
}

const (
	bands, shades, darkest, shadeStep = 4, 16, 20, 14
)

func newDrone() *drone { return &drone{tookOff: time.Now()} }

// fly streams until ctx ends, and connects again whenever it must. What it
// cannot send in time it queues, for as long as the connection lasts.
func (d *drone) fly(ctx context.Context, output string) {
	const width, height = 640, 360
	picture := bytes.Repeat([]byte{128}, width*height*3/2)
	program := "ffmpeg"
	if strings.Contains(output, "srt://") {
		program = cmp.Or(srtSender(), program)
	}
	for ctx.Err() == nil {
		ffmpeg := exec.CommandContext(ctx, program, strings.Fields(fmt.Sprintf(`-probesize 32 -f rawvideo -s %dx%d -r 30 -i -
			-c:v libx264 -preset ultrafast -tune zerolatency -g 30 -flush_packets 1 -muxdelay 0 %s`, width, height, output))...)
		lens := testkit.Must(ffmpeg.StdinPipe())
		for n, err := int(time.Since(d.tookOff)/frameTime), ffmpeg.Start(); err == nil; n++ {
			var row []byte
			for digits := n; len(row) < width; digits /= shades {
				row = append(row, bytes.Repeat([]byte{byte(darkest + digits%shades*shadeStep)}, width/bands)...)
			}
			for y := range height {
				copy(picture[y*width:], row)
			}
			time.Sleep(time.Until(d.tookOff.Add(time.Duration(n)*frameTime + d.radio)))
			_, err = lens.Write(picture)
		}
		ffmpeg.Wait()
	}
}

// srtSender is the first ffmpeg in PATH that speaks SRT, if any does. The agent's need not.
var srtSender = sync.OnceValue(func() string {
	for _, folder := range filepath.SplitList(os.Getenv("PATH")) {
		if program := filepath.Join(folder, "ffmpeg"); speaks(program, "srt") {
			return program
		}
	}
	return ""
})

func speaks(ffmpeg, scheme string) bool {
	known, _ := exec.Command(ffmpeg, "-protocols").Output()
	return strings.Contains(string(known), " "+scheme+"\n")
}

// filmed reads the time from a picture that has been cut down to one pixel for each band.
func (d *drone) filmed(pixels []byte) time.Time {
	n := 0
	for band := bands - 1; band >= 0; band-- {
		n = n*shades + (int(pixels[band])-darkest+shadeStep/2)/shadeStep
	}
	return d.tookOff.Add(time.Duration(n) * frameTime)
}

// longLink is a proxy that delays both ways.
type longLink struct {
	delay  atomic.Int64
	latest atomic.Pointer[net.Conn] // over TCP
}

// cut ends the connection that it carries.
func (l *longLink) cut() { (*l.latest.Load()).Close() }

func (l *longLink) set(delay time.Duration) { l.delay.Store(int64(delay)) }

// carry passes on each read after the delay, and closes to at the end.
func (l *longLink) carry(to io.WriteCloser, from io.Reader) {
	type piece struct {
		data []byte
		read time.Time
	}
	pieces := make(chan piece, 4096)
	defer close(pieces)
	go func() {
		defer to.Close()
		for p := range pieces {
			time.Sleep(time.Until(p.read.Add(time.Duration(l.delay.Load()))))
			to.Write(p.data)
		}
	}()
	for buffer := make([]byte, 1<<16); ; {
		n, err := from.Read(buffer)
		if err != nil {
			return
		}
		pieces <- piece{bytes.Clone(buffer[:n]), time.Now()}
	}
}

// tcp returns an address that leads to server.
func (l *longLink) tcp(t *testing.T, server string) string {
	listener := testkit.Must(net.Listen("tcp", "127.0.0.1:0"))
	t.Cleanup(func() { listener.Close() })
	go func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			if far, err := net.Dial("tcp", server); err != nil {
				near.Close()
			} else {
				l.latest.Store(new(near))
				go l.carry(far, near)
				go l.carry(near, far)
			}
		}
	}()
	return listener.Addr().String()
}

// udp returns an address that leads to server.
func (l *longLink) udp(t *testing.T, server string) string {
	near := &udpEnd{PacketConn: testkit.Must(net.ListenPacket("udp", "127.0.0.1:0"))}
	far := &udpEnd{PacketConn: testkit.Must(net.ListenPacket("udp", "127.0.0.1:0"))}
	far.peer.Store(testkit.Must(net.ResolveUDPAddr("udp", server)))
	t.Cleanup(func() { near.Close() })
	go l.carry(far, near)
	go l.carry(near, far)
	return near.LocalAddr().String()
}

// udpEnd writes to whoever it last heard.
type udpEnd struct {
	net.PacketConn
	peer atomic.Pointer[net.UDPAddr]
}

func (u *udpEnd) Write(b []byte) (int, error) { return u.WriteTo(b, u.peer.Load()) }

func (u *udpEnd) Read(b []byte) (int, error) {
	n, from, err := u.ReadFrom(b)
	if err == nil {
		u.peer.Store(from.(*net.UDPAddr))
	}
	return n, err
}
