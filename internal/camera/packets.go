package camera

import (
	"bufio"
	"cmp"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/steadycast/steadycast/internal/camera/age"
)

// packetOutputs have ffmpeg write a line for each packet, with both its timestamps; a line for each keyframe, with
// its length; and that keyframe, after the parameter sets. A muxer would hold timestamps still when they go back, so it is
// given a count for the decoding one. The real one rides in the duration, and both are lifted above the count.
// The filter that does that lets a packet go only when the next has come, so each line tells of the next.
const (
	packetOutputs = `-map 0:v:0 -c:v copy -f framecrc -flush_packets 1
		-bsf:v setts=dts=N:pts=if(eq(NEXT_PTS\,NOPTS)\,NEXT_DTS\,NEXT_PTS)+2^48:duration=NEXT_DTS+2^48 pipe:4` +
		onlyKeyframes + `-f framecrc pipe:5` + onlyKeyframes + `-f data pipe:6`
	onlyKeyframes = ` -map 0:v:0 -c:v copy -bsf:v noise=amount=0:drop=not(key),dump_extra -flush_packets 1 `
	lifted        = 1 << 48
)

// watchPackets learns the reordering from what the framecrc muxer writes.
func (d *decoder) watchPackets(packets io.Reader) {
	var reordering age.Reordering
	var ticks, seconds, n, dts, pts, last, step, own time.Duration
	var lastRead time.Time
	for lines := bufio.NewScanner(packets); lines.Scan(); {
		if _, err := fmt.Sscanf(lines.Text(), "0, %d, %d, %d,", &n, &pts, &dts); err != nil || ticks <= 0 {
			fmt.Sscanf(lines.Text(), "#tb 0: %d/%d", &seconds, &ticks) // or another line of the header
			if codec, ok := strings.CutPrefix(lines.Text(), "#codec_id 0: "); ok {
				d.untimed.Store(untimed(codec, int(seconds), int(ticks)))
				if !d.untimed.Load() && ticks != ticksPerSecond {
					d.headed.Store(true)
				}
			}
			continue
		}
		if dts < lifted/2 { // the last packet has no next
			continue
		}
		tick := float64(seconds*time.Second) / float64(ticks)
		dts, pts = time.Duration(float64(dts-lifted)*tick), time.Duration(float64(pts-lifted)*tick)
		if n > 0 && jumped(dts-last, time.Since(lastRead)) { // it may be another encoder
			reordering = age.Reordering{}
		}
		d.heedPacket(lines.Text(), own, n > 0 && dts-last > step*3/2)
		own, step, last, lastRead = pts, dts-last, dts, time.Now()
		d.reordering.Store(int32(reordering.Observe(dts, pts)))
		d.mu.Lock()
		d.holding.Packet(dts, pts)
		d.mu.Unlock()
	}
}

// watchKeyframes reads what each says of its encoder, since that can be replaced within a connection.
func (d *decoder) watchKeyframes(lengths, keyframes io.Reader) {
	start := make([]byte, 4096) // an encoder's settings come before the picture
	for lines := bufio.NewScanner(lengths); lines.Scan(); {
		var other, size int64
		if _, err := fmt.Sscanf(lines.Text(), "0, %d, %d, %d, %d,", &other, &other, &other, &size); err != nil {
			continue
		}
		n, _ := io.ReadFull(keyframes, start[:min(size, int64(len(start)))])
		if hasRecord(start[:n]) {
			d.headed.Store(true)
		}
		d.gradual.Store(refreshesGradually(start[:n]))
		o := readOpening(start[:n])
		if o.said {
			d.named.Store(true)
		}
		if last := d.opening.Load(); last == nil || o.replaces(*last) {
			if last != nil && !o.said {
				o.amends = cmp.Or(last.amends, last)
			}
			d.opening.Store(&o)
		}
		io.CopyN(io.Discard, keyframes, size-int64(n))
	}
}

// hasRecord reports whether a keyframe's parameter sets came in a container's header, as in MP4: they are then a record
// that begins with its version (ISO/IEC 14496-15 §5.3.3), or AV1's marker. MPEG-TS and bare streams have start codes.
func hasRecord(keyframe []byte) bool { return len(keyframe) > 0 && keyframe[0]&0x7f == 1 }
