package testcard

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"image"
	"math/rand/v2"
	"os/exec"
	"slices"
	"strings"
	"testing"
)

type grey struct{ *image.Gray }

func (g grey) Size() (int, int)    { return g.Rect.Dx(), g.Rect.Dy() }
func (g grey) Grey(x, y int) uint8 { return g.GrayAt(x, y).Y }

const screenWidth, screenHeight = 640, 400

// film has libvpx decode a stream, lets ffmpeg's filter put each picture on a
// screen, and reads them all.
func film(t *testing.T, frames [][]byte, filter string) (readings []Reading) {
	t.Helper()
	file := append([]byte("DKIF\x00\x00\x20\x00VP80\x40\x01\xb4\x00\x1e\x00\x00\x00\x01"), make([]byte, 11)...)
	for i, f := range frames {
		file = append(binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint32(file, uint32(len(f))), uint64(i)), f...)
	}
	ffmpeg := exec.Command("ffmpeg", strings.Fields(fmt.Sprintf(
		"-v fatal -max_error_rate 1 -c:v libvpx -i pipe:0 -vf format=gray,%s,pad=%d:%d:37:21 -fps_mode passthrough -f rawvideo pipe:1", filter, screenWidth, screenHeight))...)
	ffmpeg.Stdin, ffmpeg.Stderr = bytes.NewReader(file), t.Output()
	pixels, err := ffmpeg.Output()
	if err != nil {
		t.Fatalf("ffmpeg (make tools installs it): %v", err)
	}
	var reader Reader
	for screen := range slices.Chunk(pixels, screenWidth*screenHeight) {
		reading, _ := reader.Read(grey{&image.Gray{Pix: screen, Stride: screenWidth, Rect: image.Rect(0, 0, screenWidth, screenHeight)}})
		readings = append(readings, reading)
	}
	return readings
}

func labelOf(layer, n int) Label { return Label{Cameras - 1 - layer, layer, uint32(3000 * (n - 10))} }

// stream returns frames at about the usual rates, with a keyframe in every period.
func stream(layer, count, period int) (frames [][]byte) {
	var e Encoder
	for n := range count {
		frames = append(frames, e.Encode(labelOf(layer, n), n%period == 0, sizeOf(layer, n, period)))
	}
	return frames
}

func sizeOf(layer, n, period int) int {
	size := []int{1250, 5000, 14600}[layer] + 7*n
	if n%period == 0 {
		return 4 * size
	}
	return size
}

func TestEveryFrameHasItsSizeAndShowsItsLabel(t *testing.T) {
	const count, period = 60, 45
	for layer := range 3 {
		frames := stream(layer, count, period)
		for n, f := range frames {
			if len(f) != sizeOf(layer, n, period) {
				t.Errorf("frame %d of layer %d has %d bytes, want %d", n, layer, len(f), sizeOf(layer, n, period))
			}
		}
		for _, filter := range []string{
			"scale=587:330", "scale=200:112", "scale=480:270,lut=c0=val*0.3",
			"scale=400:224,pad=440:260:20:0:white", // a margin that looks like one more cell
		} {
			readings := film(t, frames, filter)
			if len(readings) != count {
				t.Fatalf("layer %d: %d frames were decoded, want %d", layer, len(readings), count)
			}
			for n, r := range readings {
				if !r.Intact || r.Label != labelOf(layer, n) {
					t.Fatalf("%s: frame %d reads %+v, want %+v", filter, n, r, labelOf(layer, n))
				}
			}
		}
	}
}

func TestAMissedFrameSpoilsTheNext19OrUntilAKeyframe(t *testing.T) {
	const missed, secondMissed, period = 3, 35, 40
	frames := stream(0, 45, period)
	frames = slices.Delete(slices.Delete(frames, secondMissed, secondMissed+1), missed, missed+1)
	readings := film(t, frames, "scale=320:180")
	for i, r := range readings[missed : missed+columns-1] {
		if r.Intact {
			t.Errorf("the picture is intact %d frames after one was missed", i+1)
		}
	}
	if readings[period-3].Intact || !readings[period-2].Intact {
		t.Error("the damage did not last until the keyframe, and end there")
	}
}

func TestAWrongByteNearlyAlwaysShows(t *testing.T) {
	const pairs = 200
	frames, random := stream(0, 2*pairs, 2), rand.New(rand.NewPCG(1, 1))
	for n := 1; n < len(frames); n += 2 {
		frames[n][random.IntN(len(frames[n]))] ^= byte(1 + random.IntN(255))
	}
	unnoticed := -pairs // the keyframes were not touched
	for _, r := range film(t, frames, "scale=320:180") {
		if r.Intact {
			unnoticed++
		}
	}
	t.Logf("%d of %d went unnoticed", unnoticed, pairs)
	if unnoticed > pairs/10 {
		t.Fail()
	}
}

func TestAScreenWithoutACardHasNoReading(t *testing.T) {
	screen := image.NewGray(image.Rect(0, 0, screenWidth, screenHeight))
	_, _ = rand.NewChaCha8([32]byte{}).Read(screen.Pix)
	if reading, ok := new(Reader).Read(grey{screen}); ok {
		t.Errorf("noise reads %+v", reading)
	}
}

func BenchmarkASecondOfThreeLayers(b *testing.B) {
	for b.Loop() {
		for layer := range 3 {
			stream(layer, 30, 30)
		}
	}
}
