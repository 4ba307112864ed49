package camera

import (
	"context"
	"fmt"
	"hash/crc32"
	"math"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/camera/decode"
	"github.com/steadycast/steadycast/internal/camera/encode"
	"github.com/steadycast/steadycast/internal/camera/ffmpeg"
	"github.com/steadycast/steadycast/internal/camera/history"
	"github.com/steadycast/steadycast/internal/camera/ingest"
	"github.com/steadycast/steadycast/internal/camera/source"
	"github.com/steadycast/steadycast/internal/camera/transcode"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

// called is a Resting camera at a port of its own, for the first source that calls.
type called struct {
	Resting
	made            *running
	address         string
	history         *history.History
	watched         atomic.Bool
	alive, decoders atomic.Int32
}

func answer(t *testing.T, protocol string, set func(*called)) *called {
	c := &called{made: prepare(t, source.Source{Name: "test"}, client.H264)}
	c.Config = Config{Source: source.Source{Name: source.Called}, Codec: client.H264, Log: c.made.Log, Wanted: func(int) bool { return c.watched.Load() }}
	c.Alive = func() { c.alive.Add(1) }
	c.Crew.Reserve = func(cores float64) bool {
		c.decoders.Store(int32(math.Ceil(cores)))
		return true
	}
	set(c)
	calls := make(chan *ingest.Call, 100)
	take := func(call *ingest.Call) { calls <- call }
	if protocol == "srt" {
		listener := testkit.Must(ingest.ListenSRT("127.0.0.1:0", nil))
		c.address = listener.Addr().String()
		background(t, func(ctx context.Context) { listener.Serve(ctx, take) })
	} else {
		listener := testkit.Must(net.Listen("tcp", "127.0.0.1:0"))
		c.address = listener.Addr().String()
		background(t, func(ctx context.Context) { ingest.ServeRTMP(ctx, listener, nil, nil, take) })
	}
	background(t, func(ctx context.Context) {
		select {
		case <-ctx.Done():
		case call := <-calls:
			t.Log(c.Run(ctx, call, func(f client.Frame) {
				c.made.mu.Lock()
				defer c.made.mu.Unlock()
				f.Timestamp, f.Reached = uint32(f.Captured.UnixMilli()*90), f.Captured
				c.made.frames[f.Layer] = append(c.made.frames[f.Layer], encoded{f, time.Now()})
			}))
		}
	})
	return c
}

func TestACameraThatRestsWakesBetweenKeyframesWithItsPicturesTrueAge(t *testing.T) {
	const rtmp = "-f flv -tcp_nodelay 1 rtmp://FAR/live/key"
	for name, output := range map[string]string{
		"rtmp":               rtmp,
		"rtmp with B-frames": "-bf 2 -x264-params b-adapt=0:b-pyramid=none " + rtmp,
		"srt":                "-f mpegts srt://FAR?latency=40000",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var link longLink
			link.set(40 * time.Millisecond)
			lead := link.tcp
			if name == "srt" {
				needProtocol(t, "srt")
				lead = link.udp
			}
			c, d := answer(t, name, func(*called) {}), newDrone()
			output := "-g 9000 -sc_threshold 0 " + strings.Replace(output, "FAR", lead(t, c.address), 1) // its only keyframe is the first
			background(t, func(ctx context.Context) { d.fly(ctx, output) })
			eventually(t, "it is known to be there", func() bool { return c.alive.Load() >= 3 })
			if c.decoders.Load() > 0 {
				t.Fatal("it is decoded for nobody")
			}
			wanted := time.Now()
			c.watched.Store(true)
			c.made.await(20)
			c.watched.Store(false)
			eventually(t, "it rests again", func() bool { return c.decoders.Load() == 0 })
			frames := c.made.got()[0]
			pixels := bandsOf(t, frames)
			for n, f := range frames {
				filmed := d.filmed(pixels[bands*n:])
				if f.Captured.Sub(filmed) > unrevealed || wanted.Sub(f.Captured) > media.Deadline {
					t.Fatalf("frame %d was filmed %v before it was wanted, and %v before it is said to be", n, wanted.Sub(filmed), f.Captured.Sub(filmed))
				}
			}
		})
	}
}

func TestACameraThatFellBehindWhileItRestedIsNotShownUntilItIsBack(t *testing.T) {
	t.Parallel()
	var link longLink
	var late atomic.Int32 // times that it was said to be
	c, d := answer(t, "rtmp", func(c *called) {
		c.Explain = func(delay media.SourceDelay) {
			if delay.Late() {
				late.Add(1)
			}
		}
	}), newDrone()
	far := link.tcp(t, c.address)
	background(t, func(ctx context.Context) { d.fly(ctx, "-f flv -tcp_nodelay 1 rtmp://"+far+"/live/key") })
	eventually(t, "it is known to be there", func() bool { return c.alive.Load() > 0 })
	link.set(700 * time.Millisecond)
	eventually(t, "it is known to be late", func() bool { return late.Load() > 1 })
	c.watched.Store(true)
	eventually(t, "it stays so, and gives its cores back", func() bool { return late.Load() > 3 && c.decoders.Load() == 0 })
	link.set(0)
	c.made.await(20)
	frames := c.made.got()[0]
	pixels := bandsOf(t, frames)
	for n, f := range frames {
		if older := f.Captured.Sub(d.filmed(pixels[bands*n:])); older > unrevealed {
			t.Fatalf("frame %d is %v older than it is said to be", n, older)
		}
	}
}

func TestACameraMakesTheLowestLayersThatThereAreCoresFor(t *testing.T) {
	t.Parallel()
	var room, blamed atomic.Bool
	c := answer(t, "rtmp", func(c *called) {
		base := transcode.Cores(decode.Shape{Width: 640, Height: 360, Rate: 31}, client.H264, encode.Ladder{}.OrUsual()[:1])
		c.Crew.Reserve = func(cores float64) bool { return cores == 0 || room.Load() && cores <= base }
		c.Explain = func(delay media.SourceDelay) { blamed.Store(delay.Overloaded) }
	})
	c.watched.Store(true)
	background(t, func(ctx context.Context) { newDrone().fly(ctx, "-f flv rtmp://"+c.address+"/live/key") })
	eventually(t, "viewers are told that the fault is ours", blamed.Load)
	if len(c.made.got()[0]) > 0 {
		t.Error("it was decoded with no room")
	}
	room.Store(true)
	eventually(t, "the base layer flows", func() bool { return len(c.made.got()[0]) > 30 && !blamed.Load() })
	if got := c.made.got(); len(got[1])+len(got[2]) > 0 {
		t.Error("a layer was encoded with no room")
	}
}

// checksums has those of the pictures that pass for whole.
type checksums struct{ sync.Map }

func (*checksums) Unit(source.ID, ingest.Unit) {}

func (c *checksums) Picture(p source.Picture) {
	if !p.Damaged {
		c.Store((p.ID.Ticks+1500)/3000, crc32.ChecksumIEEE(p.I420))
	}
}

func TestALossWhileACameraRestedIsNotShownWhenItWakes(t *testing.T) {
	file := generated(t, "flight.flv", pan+"-c:v libx264 -preset veryfast -tune zerolatency -threads 1 -sc_threshold 0 -g 100")
	play := func(threads int, damage string) *checksums {
		whole := new(checksums)
		c := answer(t, "rtmp", func(c *called) {
			c.Observers, c.Crew.LeastThreads = []source.Observer{whole}, threads
			c.Wanted = func(layer int) bool { return layer == 0 && (damage == "null" || c.alive.Load() >= 2) }
		})
		background(t, func(ctx context.Context) {
			exec.CommandContext(ctx, "ffmpeg", strings.Fields("-re -i "+file+" -c copy -bsf:v "+damage+" -flush_packets 1 -f flv rtmp://"+c.address+"/live/key")...).Run()
		})
		return whole
	}
	truth, played := play(1, "null"), map[string]*checksums{}
	for _, threads := range []int{1, 3} {
		for _, damage := range []string{`noise=amount=0:drop=eq(n\,20)`, `noise=amount=200*eq(n\,20)`} {
			played[fmt.Sprint(damage, " on ", threads)] = play(threads, damage)
		}
	}
	for name, whole := range played {
		eventually(t, "the next keyframe has mended it", func() bool {
			_, mended := whole.Load(int64(130))
			_, known := truth.Load(int64(130))
			return mended && known
		})
		for n := range int64(130) {
			got, shown := whole.Load(n)
			if want, known := truth.Load(n); shown && (n >= 20 && n < 100 || known && got != want) {
				t.Errorf("%s: picture %d passes for whole", name, n)
			}
		}
	}
}

// This ffmpeg claims to have VA-API, and fails when it is asked to decode with that.
func TestHardwareIsTriedAndSoftwareTakesOverIfItFails(t *testing.T) {
	folder := t.TempDir()
	os.WriteFile(filepath.Join(folder, "ffmpeg"), fmt.Appendf(nil, `#!/bin/sh
case "$*" in
*-hwaccels*) echo cuda vaapi ;;
*"-init_hw_device cuda"*) exit 1 ;;
*"-init_hw_device vaapi"*) ;;
*"-hwaccel vaapi"*) touch "$0.tried"; exit 1 ;;
*) exec %s "$@" ;;
esac`, testkit.Must(exec.LookPath("ffmpeg"))), 0o700)
	t.Setenv("PATH", folder+":"+os.Getenv("PATH"))
	c := answer(t, "rtmp", func(c *called) { c.Source.Hardware = ffmpeg.FindHardware(t.Context()) })
	c.watched.Store(true)
	background(t, func(ctx context.Context) { newDrone().fly(ctx, "-f flv rtmp://"+c.address+"/live/key") })
	c.made.await(1)
	if _, err := os.Stat(filepath.Join(folder, "ffmpeg.tried")); err != nil {
		t.Error("the hardware was not tried")
	}
}
