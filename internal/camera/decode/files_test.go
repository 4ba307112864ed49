package decode

import (
	"bytes"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/steadycast/steadycast/internal/camera/source"
)

func TestFilesThatFFmpegCanLoopAreLeftToIt(t *testing.T) {
	for name, options := range map[string]string{"clip.mp4": "", "clip.mkv": "", "clip.mpg": "", "clip.ts": "-bf 0", "clip.m2v": "-c:v mpeg2video"} {
		if again, _ := (Input{Feed: source.Feed{Source: source.Source{Name: clip(t, name, options)}}}).repeat(); again != nil {
			again.Close()
			t.Errorf("%s is fed to it", name)
		}
	}
}

func FuzzTheStartOfAFile(f *testing.F) {
	f.Add([]byte(startCode + "\x67\x01" + startCode + "\x65\x88"))
	f.Add(bytes.Repeat([]byte("\x47\x41\x00\x10"+startCode+"\xe0\x00\x00\x80\xc0\xff\x31"+strings.Repeat("\x01", tsLength-14)), 2))
	f.Fuzz(func(t *testing.T, stream []byte) {
		if from, ok := bareStart(stream); ok && from >= len(stream) {
			t.Errorf("it starts at %d", from)
		}
		reorderedTS(stream)
	})
}

func TestAFileInSharedMemoryIsNoDevice(t *testing.T) {
	file, err := os.CreateTemp("/dev/shm", "flight")
	if err != nil {
		t.Skip("there is no /dev/shm")
	}
	defer os.Remove(file.Name())
	defer file.Close()
	if args := (Input{Feed: source.Feed{Source: source.Source{Name: file.Name()}}}).args(); !slices.Contains(args, "-stream_loop") {
		t.Errorf("it is read with %v", args)
	}
}
