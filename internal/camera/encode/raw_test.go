package encode

import (
	"bufio"
	"bytes"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

func TestAnEnlargedPictureKeepsItsPlanesAndItsSlopes(t *testing.T) {
	from, to := []byte{0, 100, 100, 200, 7, 9}, make([]byte, 24)
	want := []byte{0, 25, 75, 100, 25, 50, 100, 125, 75, 100, 150, 175, 100, 125, 175, 200, 7, 7, 7, 7, 9, 9, 9, 9}
	if enlarge(to, 4, 4, from, 2, 2); !bytes.Equal(to, want) {
		t.Error(to)
	}
}

func TestHalvingGivesTheMeanOfEachFourPixels(t *testing.T) {
	const width, height = 28, 8
	from := make([]byte, width*height*3/2)
	rand.NewChaCha8([32]byte{}).Read(from)
	var want []byte
	for rest := from; len(rest) > 0; {
		w := width
		if len(rest) <= width*height/2 {
			w /= 2
		}
		for x := 0; x < w; x += 2 {
			want = append(want, byte((int(rest[x])+int(rest[x+1])+int(rest[w+x])+int(rest[w+x+1])+2)/4))
		}
		rest = rest[2*w:]
	}
	if halve(from, from, width, height); !slices.Equal(from[:len(want)], want) {
		t.Errorf("got %v, want %v", from[:len(want)], want)
	}
}

func TestAPictureLastsWhileAnEncoderHasIt(t *testing.T) {
	var pool Buffers
	var given byte
	next := func() Picture {
		p := Picture{Pixels: pool.Free(16)}
		given++
		p.Pixels.I420[0] = given
		return p
	}
	stuck := encoder{in: make(chan Picture, 1)}
	first := next()
	was := bytes.Clone(first.Pixels.I420)
	stuck.offer(first)
	for range 10 {
		stuck.offer(next())
	}
	if !bytes.Equal((<-stuck.in).Pixels.I420, was) {
		t.Error("it was overwritten")
	}
	if len(pool) != 2 {
		t.Errorf("there is room for %d pictures, though the encoder took one", len(pool))
	}
}

func FuzzContainers(f *testing.F) {
	f.Add([]byte("DKIF" + strings.Repeat("\x00", 28) + "\x01\x00\x00\x00" + strings.Repeat("\x00", 9)))
	f.Add([]byte("FLV\x01\x01\x00\x00\x00\x09\x00\x00\x00\x00" + "\x09\x00\x00\x0a\x00\x00\x00\x00\x00\x00\x00" + "\x17\x01\x00\x00\x00\x00\x00\x00\x01\x65"))
	f.Fuzz(func(t *testing.T, stream []byte) {
		for _, codec := range codecs {
			for r, err := bufio.NewReader(bytes.NewReader(stream)), error(nil); err == nil; {
				_, err = codec.read(r)
			}
		}
	})
}
