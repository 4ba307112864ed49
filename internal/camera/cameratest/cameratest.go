// Package cameratest makes video for the tests of the camera's packages, and has what they share.
package cameratest

import (
	"context"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/camera/ingest"
)

const (
	// FrameTime is that of the video which is made here.
	FrameTime = time.Second / 30
	// Patience is how long a test waits for anything.
	Patience = time.Minute
)

// Eventually fails the test unless something comes true in that time.
var Eventually = testkit.Poll{Every: 20 * time.Millisecond, Patience: Patience}.Until

// Generated returns a file that ffmpeg has made from a filter graph and what follows it.
func Generated(t *testing.T, name, arguments string) string {
	file := filepath.Join(t.TempDir(), name)
	testkit.Must(exec.Command("ffmpeg", strings.Fields("-f lavfi -i "+arguments+" "+file)...).Output())
	return file
}

// EncodeTo returns a file of four seconds.
func EncodeTo(t *testing.T, name, options string) string {
	file := filepath.Join(t.TempDir(), name)
	testkit.Must(exec.Command("ffmpeg", strings.Fields("-f lavfi -i testsrc2=rate=30:duration=4 "+options+" "+file)...).Output())
	return file
}

// EncodedBy returns a stream of fifty pictures.
func EncodedBy(options string) []byte {
	return testkit.Must(exec.Command("ffmpeg", strings.Fields("-f lavfi -i testsrc2=duration=2:size=160x90 "+options+" -")...).Output())
}

// Background runs f until the test ends.
func Background(t *testing.T, f func(context.Context)) {
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() { f(t.Context()) })
}

// FreeAddress returns one that no other test is given, nor the port after it, which RTCP may take.
// It does not listen to find out: an ffmpeg that is being started meanwhile would hold that socket for a moment longer.
func FreeAddress() string {
	lastPort.CompareAndSwap(0, int32(10_100+os.Getpid()%8*500)) // browsers refuse 10080
	for {
		address := fmt.Sprint("127.0.0.1:", lastPort.Add(2))
		taken, err := net.Dial("tcp", address)
		if err != nil {
			return address
		}
		taken.Close()
	}
}

// Clip returns a finished file of thirty pictures.
func Clip(t *testing.T, name, options string) string {
	file := t.TempDir() + "/" + name
	testkit.Must(exec.Command("ffmpeg", strings.Fields("-f lavfi -i testsrc2=s=320x180:r=30 -frames:v 30 -c:v libx264 -preset veryfast "+options+" "+file)...).Output())
	testkit.Must(0, os.Chtimes(file, time.Unix(1e9, 0), time.Unix(1e9, 0)))
	return file
}

// PictureByPicture returns MPEG-TS of 30 pictures a second, cut before each.
func PictureByPicture(t *testing.T, seconds int) [][]byte {
	return PicturesOf(t, seconds, "libx264 -preset ultrafast -tune zerolatency")
}

// PicturesOf is PictureByPicture for another encoder.
func PicturesOf(t *testing.T, seconds int, encoder string) (pictures [][]byte) {
	stream := testkit.Must(exec.CommandContext(t.Context(), "ffmpeg", strings.Fields(fmt.Sprintf(
		"-f lavfi -i testsrc2=s=160x96:r=30:d=%d -threads 1 -g 15 -c:v %s -omit_video_pes_length 0 -f mpegts -", seconds, encoder))...).Output())
	pictures = [][]byte{nil}
	for packet := range slices.Chunk(stream, TSLength) {
		if string(packet[1:3]) == "\x41\x00" {
			pictures = append(pictures, nil)
		}
		pictures[len(pictures)-1] = append(pictures[len(pictures)-1], packet...)
	}
	pictures[1] = append(pictures[0], pictures[1]...)
	return pictures[1:]
}

// lastPort is below those that the system gives out, one of which could go to any connection before its test had bound it.
var lastPort atomic.Int32

// UnitsIn reads a file of MPEG-TS or FLV.
func UnitsIn(t *testing.T, file string) (units []ingest.Unit) {
	stream := testkit.Must(ingest.OpenPipe(t.Context(), ingest.Config{}, testkit.Must(os.Open(file))))
	defer stream.Close(nil)
	for u, err := stream.Read(); err == nil; u, err = stream.Read() {
		units = append(units, u)
	}
	return units
}

// Within reports whether no sample is off by more than so many levels.
func Within(got, want []byte, levels int) bool {
	for i := range want {
		if d := int(got[i]) - int(want[i]); max(d, -d) > levels {
			return false
		}
	}
	return true
}

// Green is a filter graph of one colour.
const Green = "color=0x28b43c:s=320x240:d=1,format=rgb24,scale=out_color_matrix="

// StartCode begins each unit of a bare stream, and TSLength is that of a packet of MPEG-TS.
const StartCode, TSLength = "\x00\x00\x01", 188

// Unrevealed allows for what no protocol shows: the time that the drone's encoder takes over its quickest picture.
const Unrevealed = 60 * time.Millisecond

// SmallH265 has ffmpeg encode that quickly, with no B-frames.
const SmallH265 = "-s 320x240 -c:v libx265 -preset ultrafast -tune zerolatency -x265-params keyint=40:open-gop=0:repeat-headers=1:frame-threads=1:pools=1:scenecut=0:log-level=error"
