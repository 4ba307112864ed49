package container

import (
	"bytes"
	"math/rand/v2"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/steadycast/steadycast/internal/base/testkit"
)

func film(t *testing.T, options string) []byte {
	if _, err := exec.LookPath("ffmpeg"); err != nil {
		t.Skip(err)
	}
	return testkit.Must(exec.Command("ffmpeg", strings.Fields("-f lavfi -i testsrc2=s=162x94:r=30 "+options+" -threads 1 -fflags +bitexact -g 10 -t 1 -")...).Output())
}

const sound = "-f lavfi -i sine "

var containers = []string{
	sound + "-f flv", sound + "-c:v mjpeg -f avi", sound + "-c:v libx264 -f avi", sound + "-c:v mjpeg -c:a mp2 -f matroska", "-c:v libvpx -live 1 -f webm",
	sound + "-c:v mjpeg -c:a mp2 -f nut", sound + "-c:v libx264 -f nut", "-c:v mpeg4 -f nut", "-c:v rawvideo -f nut", "-c:v libvpx -f ivf", sound + "-c:v libvpx -f ogg",
	"-f yuv4mpegpipe", "-pix_fmt yuv422p10le -strict -1 -f yuv4mpegpipe", "-pix_fmt gray -f yuv4mpegpipe",
	sound + "-movflags frag_keyframe+empty_moov -f mp4", sound + "-f mpegts",
}

// write cuts a stream up at random, and pauses before whatever could pass for the start of another.
func write(f *Follower, stream []byte, luck *rand.Rand) {
	for len(stream) > 0 {
		n := 1
		for most := min(len(stream), luck.IntN(600)); n < most && (stream[n] != 0 && stream[n] != 0xff || !beginsPicture(stream[n:])); {
			n++
		}
		f.Write(stream[:n], true)
		stream = stream[n:]
	}
}

func TestAContainerIsFollowedToWhereAnotherStreamBegins(t *testing.T) {
	bare := map[string][]byte{}
	for _, options := range []string{"-f h264", "-f hevc", "-f mpeg2video", "-f m4v", "-f mjpeg", "-f mpjpeg", "-f mpegts"} {
		bare[options] = film(t, options)
	}
	jpeg := bytes.SplitAfter(bare["-f mjpeg"], []byte("\xff\xd9"))[0]
	for _, options := range containers {
		t.Run(options, func(t *testing.T) {
			t.Parallel()
			first, luck := film(t, options), rand.New(rand.NewPCG(1, 2))
			var whole Follower
			write(&whole, first, luck)
			if !whole.Known() || whole.proved || whole.broke > 0 {
				t.Fatalf("its own chain breaks at %d, or another is proved: %v", whole.broke, whole.proved)
			}
			for next, stream := range bare {
				f := whole
				f.rest = slices.Clone(f.rest)
				write(&f, stream[:1000], luck)
				if at, proved := f.Another(); !strings.HasSuffix(options, next) && (!proved || at != int64(len(first))) {
					t.Errorf("%s follows at %d: got %d, %v", next, len(first), at, proved)
				}
			}
			for n := range 50 {
				jpeg := append([]byte(strings.Repeat("--frame\r\nContent-Type: image/jpeg\r\n\r\n", n%2)), jpeg...)
				var killed Follower
				cut := len(first)/2 + luck.IntN(len(first)/3)
				killed.Write(first[:cut], true)
				for !killed.proved && killed.written < longestPacket {
					killed.Write(jpeg, true)
				}
				if at, proved := killed.Another(); !proved || at != int64(cut) {
					t.Errorf("its writer is killed at %d: got %d, %v", cut, at, proved)
				}
				lossy := Follower{Lossy: true}
				for datagram := range slices.Chunk(slices.Concat(first[:cut], first[cut+luck.IntN(1472):]), 1472) {
					lossy.Write(datagram, true)
				}
				if lossy.proved {
					t.Errorf("a loss at %d passes for another writer", cut)
				}
			}
		})
	}
}

func TestAContainerIsFoundAfterOneThatEndsWithinAPacket(t *testing.T) {
	ts, flv, mkv := film(t, "-f mpegts"), film(t, "-f flv"), film(t, "-f matroska")
	for n, pair := range [][2][]byte{{ts, flv}, {ts, mkv}, {flv, mkv}} {
		var f Follower
		cut := len(pair[0]) - 100
		f.Write(pair[0][:cut], true)
		for burst := range slices.Chunk(pair[1], 40) {
			f.Write(burst, true)
		}
		if at, proved := f.Another(); !proved || at != int64(cut) {
			t.Errorf("pair %d: it begins at %d: got %d, %v", n, cut, at, proved)
		}
	}
}

func FuzzFollower(f *testing.F) {
	for _, start := range []string{"FLV\x01", "\x00\x00\x00\x10ftyp", ebmlHeader, "RIFF....AVI ", "DKIF", "OggS", "YUV4MPEG2 W2 H2\nFRAME\n", nutFileID + nutMain + "\x20", "G"} {
		f.Add([]byte(start+strings.Repeat("\x01", 64)), uint8(7))
	}
	f.Fuzz(func(t *testing.T, stream []byte, size uint8) {
		var follower Follower
		for piece := range slices.Chunk(stream, int(size)+1) {
			follower.Write(piece, true)
		}
		if at, proved := follower.Another(); at < 0 || at > int64(len(stream)) || proved && at == 0 {
			t.Errorf("another begins at %d of %d", at, len(stream))
		}
	})
}
