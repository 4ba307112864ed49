package camera

import (
	"context"
	"fmt"
	"net"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/camera/source"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

const tsPacket = 188

// flight returns the MPEG-TS of each picture of a still view, which turns from black to white.
func flight(length, turn int, options string) [][]byte {
	return flightBy("-c:v libx264 -preset veryfast -tune zerolatency -threads 1 -sc_threshold 0 "+options, length, turn)
}

func flightBy(encoder string, length, turn int) (pictures [][]byte) {
	stream := testkit.Must(exec.Command("ffmpeg", strings.Fields(fmt.Sprintf(`-f lavfi -i color=black:s=320x180:r=30 -frames:v %d -vf negate=enable=gte(n\,%d)
		%s -f mpegts -`, length, turn, encoder))...).Output())
	var tables []byte
	for packet := range slices.Chunk(stream, tsPacket) {
		switch {
		case !isVideo(packet):
			tables = append(tables, packet...)
		case packet[1]&0x40 != 0:
			pictures, tables = append(pictures, append(tables, packet...)), nil
		default:
			pictures[len(pictures)-1] = append(pictures[len(pictures)-1], packet...)
		}
	}
	return pictures
}

func isVideo(packet []byte) bool { return packet[1]&0x1f == 1 && packet[2] == 0 }

// renumber numbers the video's packets anew, as if each loss had been of sixteen.
func renumber(pictures [][]byte) {
	count := byte(0)
	for _, picture := range pictures {
		for packet := range slices.Chunk(picture, tsPacket) {
			if isVideo(packet) {
				packet[3], count = packet[3]&0xf0|count&0xf, count+1
			}
		}
	}
}

// damaged returns whether each picture that comes out of our decoder counts as damaged, by its number in the flight.
func damaged(t *testing.T, pictures [][]byte) map[int]bool {
	file := t.TempDir() + "/flight.ts"
	testkit.Must(0, os.WriteFile(file, slices.Concat(pictures...), 0o600))
	d := testkit.Must(open(t.Context(), pipeOf(t, file)))
	defer d.End(nil)
	first, verdicts := time.Duration(0), map[int]bool{}
	for n := 0; n < len(pictures)-10; {
		eventually(t, "its packet is heard of", func() bool {
			return int(d.Packets.Load()) >= len(verdicts)
		})
		p := testkit.Must(d.Next())
		if len(verdicts) == 0 {
			first = p.Stamp
		}
		n = int((p.Stamp - first + frameTime/2) / frameTime)
		verdicts[n] = p.Damaged
	}
	return verdicts
}

func TestPicturesAreDamagedFromALossUntilAKeyframeHasMendedIt(t *testing.T) {
	for rule, tc := range map[string]struct {
		options      string
		lost, mended int
	}{
		"nothing is lost":                    {"-g 30", 0, 0},
		"a picture is lost":                  {"-g 30", 40, 60},
		"with B-frames":                      {"-g 30 -bf 3", 40, 60},
		"the keyframe comes straight after":  {"-g 30", 29, 30},
		"the keyframe itself is lost":        {"-g 30", 30, 60},
		"a gradual refresh must be complete": {"-g 30 -intra-refresh 1", 40, 90},
	} {
		pictures := flight(120, 40, tc.options)
		if tc.lost > 0 {
			pictures[tc.lost] = nil
		}
		const reordered = 5
		for n, is := range damaged(t, pictures) {
			must, may := n > tc.lost+reordered && n < tc.mended, tc.lost > 0 && n >= tc.lost-reordered-2 && n <= tc.mended+1
			if must && !is || is && !may {
				t.Errorf("%s: picture %d counts as damaged: %v", rule, n, is)
			}
		}
	}
}

func TestTheViewFromBeforeADropoutIsNotShownAsLive(t *testing.T) {
	for rule, comesRound := range map[string]bool{"the video's count skips": false, "only the tables' do": true} {
		t.Run(rule, func(t *testing.T) {
			t.Parallel()
			const turn, back = 150, 158
			pictures := flight(900, turn, "-g 900 -force_key_frames expr:lt(n,140)*not(mod(n,30))+eq(n,210)")
			if clear(pictures[turn-2 : back]); comesRound {
				renumber(pictures)
			}
			address := freeAddress()
			agent := prepare(t, source.Source{Name: "udp://" + address}, client.VP8)
			agent.start(func(client.Frame) {})
			var backAt atomic.Int64
			background(t, func(ctx context.Context) {
				conn, began := testkit.Must(net.Dial("udp", address)), time.Now()
				defer conn.Close()
				for n := 0; n < len(pictures) && ctx.Err() == nil; n++ {
					if time.Sleep(time.Until(began.Add(time.Duration(n) * frameTime))); n == back {
						backAt.Store(time.Now().UnixNano())
					}
					for datagram := range slices.Chunk(pictures[n], 7*tsPacket) {
						conn.Write(datagram)
					}
				}
			})
			eventually(t, "the keyframe is past", func() bool { return backAt.Load() != 0 && time.Since(time.Unix(0, backAt.Load())) > 2*time.Second })
			agent.await(10)
			frames := agent.got()[media.Base]
			pixels, stale := bandsOf(t, frames), 0
			for n, f := range frames {
				if f.Captured.UnixNano() > backAt.Load() && pixels[bands*n] < 128 {
					stale++
				}
			}
			if stale > 0 {
				t.Errorf("%d frames showed the view from before the dropout", stale)
			}
		})
	}
}

// Through a pipe nothing hints at it, and a gap in the timestamps alone may be a healthy encoder's.
func TestALossThatNoCountShowsIsNoticed(t *testing.T) {
	pictures := flight(120, 40, "-g 90")
	clear(pictures[38:54])
	if renumber(pictures); !damaged(t, pictures)[70] {
		t.Error("the pictures after it pass for whole")
	}
}
