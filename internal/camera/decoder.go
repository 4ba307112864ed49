package camera

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/steadycast/steadycast/internal/camera/age"
	"github.com/steadycast/steadycast/internal/camera/tap"
)

// picture is one raw frame. Its pixels last until the decoder's next, unless they are held.
type picture struct {
	pixels   *pixels
	stamp    time.Duration // on the source's clock
	arrived  time.Time
	captured time.Time
	held     int // how many more went into the decoder first, beyond what B-frames need
}

// decoder is one connection to a source.
type decoder struct {
	*child
	source        Source      // where redirects have led
	file          fs.FileInfo // as it was at first, if the source is one
	tap           *tap.Tap
	pictures      *bufio.Reader
	stamps        *bufio.Reader
	pipes         []*os.File
	width, height int
	buffers       buffers
	reordering    atomic.Int32 // in frames
	opening       atomic.Pointer[opening]

	mu      sync.Mutex
	holding age.Holding
}

const (
	connectPatience = 20 * time.Second // a camera's next keyframe may be ten seconds away
	sourcePatience  = 3 * time.Second
	// Raw video has no room for timestamps, so they come through a pipe of their own. A filter
	// prints them, since a muxer would hold them still when they go back. It prints only frames with a tag.
	printStamps = `,settb=AVTB,metadata=add:key=k:value=1,metadata=print:key=k:direct=1:file='pipe\:3',setpts=N*1000`
)

// decode starts ffmpeg, once prepare has seen it.
func (s Source) decode(ctx context.Context, t *tap.Tap, prepare func(*child), options ...string) (*decoder, error) {
	s.wasPiped = s.piped() != ""
	input, err := s.input()
	if err != nil {
		return nil, err
	}
	args := slices.Concat(options, input, []string{"-vf", s.filters() + printStamps},
		strings.Fields("-map 0:v:0 -f yuv4mpegpipe -fps_mode passthrough -enc_time_base 1:1000 -flush_packets 1 pipe:1"))
	if s.streamed() { // a line for each packet, with both its timestamps; and the first packet itself, with its parameter sets
		args = append(args, strings.Fields(`-map 0:v:0 -c:v copy -f framecrc -flush_packets 1 pipe:4
			-map 0:v:0 -c:v copy -frames:v 1 -bsf:v dump_extra -f data -flush_packets 1 pipe:5`)...)
	}
	d := &decoder{child: newChild(ctx, connectPatience, args...), source: s, file: s.recording(), tap: t}
	if s.piped() == "pipe:0" {
		d.Stdin = os.Stdin
	}
	prepare(d.child)
	pictures, picturesErr := d.StdoutPipe()
	stamps, stampsErr := d.extraPipe()
	packets, packetsErr := d.extraPipe()
	first, firstErr := d.extraPipe()
	if err = errors.Join(picturesErr, stampsErr, packetsErr, firstErr); err == nil {
		err = d.Start()
	}
	for _, theirs := range d.ExtraFiles {
		theirs.Close()
	}
	if err != nil {
		return nil, d.close(err)
	}
	go d.watchPackets(packets)
	go d.watchFirstPacket(first)
	d.pictures, d.stamps = bufio.NewReader(pictures), bufio.NewReader(stamps)
	if _, err := fmt.Fscanf(d.pictures, "YUV4MPEG2 W%d H%d", &d.width, &d.height); err != nil {
		return nil, d.close(err)
	}
	d.pictures.ReadString('\n') // the rest of the header; a failure shows at the next read
	return d, nil
}

// extraPipe returns the other end of ffmpeg's next file descriptor, from 3 on.
func (d *decoder) extraPipe() (io.Reader, error) {
	ours, theirs, err := os.Pipe()
	if err == nil {
		d.pipes, d.ExtraFiles = append(d.pipes, ours), append(d.ExtraFiles, theirs)
	}
	return ours, err
}

func (d *decoder) close(err error) error {
	err = d.child.close(err)
	for _, pipe := range d.pipes {
		pipe.Close()
	}
	return d.source.discreet(err)
}

// watchPackets learns the reordering from what the framecrc muxer writes.
func (d *decoder) watchPackets(packets io.Reader) {
	var reordering age.Reordering
	var ticks, seconds, dts, pts time.Duration
	for lines := bufio.NewScanner(packets); lines.Scan(); {
		if _, err := fmt.Sscanf(lines.Text(), "0, %d, %d,", &dts, &pts); err == nil && ticks > 0 {
			tick := seconds * time.Second / ticks
			d.reordering.Store(int32(reordering.Observe(dts*tick, pts*tick)))
			d.mu.Lock()
			d.holding.Packet(dts*tick, pts*tick)
			d.mu.Unlock()
		} else {
			fmt.Sscanf(lines.Text(), "#tb 0: %d/%d", &seconds, &ticks) // or another line of the header
		}
	}
}

func (d *decoder) watchFirstPacket(packet io.Reader) {
	start := make([]byte, 4096) // an encoder's settings come before the picture
	n, _ := packet.Read(start)
	d.opening.Store(new(readOpening(start[:n])))
	io.Copy(io.Discard, packet)
}

// settle reads the source's first pictures, which come in a rush and are old.
// It returns their times without their pixels, and the frame rate.
func (d *decoder) settle() (first []picture, rate float64, err error) {
	const leastTime, leastFrames, mostFrames = 500 * time.Millisecond, 8, 10_000
	var steps []time.Duration
	for began := time.Now(); time.Since(began) < leastTime && len(first) < mostFrames || len(steps) < leastFrames; {
		p, err := d.next()
		if err != nil {
			return nil, 0, err
		}
		if len(first) == mostFrames {
			return nil, 0, errors.New("its timestamps stand still")
		}
		if len(first) > 0 && p.stamp > first[len(first)-1].stamp {
			steps = append(steps, p.stamp-first[len(first)-1].stamp)
		}
		p.pixels = nil
		first = append(first, p)
	}
	// The mean of the middle half ignores gaps, and is finer than a millisecond.
	slices.Sort(steps)
	steps = steps[len(steps)/4 : len(steps)*3/4]
	var sum time.Duration
	for _, step := range steps {
		sum += step
	}
	return first, float64(len(steps)) / sum.Seconds(), nil
}

func (d *decoder) next() (picture, error) {
	if _, err := d.pictures.ReadString('\n'); err != nil { // "FRAME"
		return picture{}, err
	}
	p := picture{arrived: time.Now()}
	d.watchdog.Reset(sourcePatience)
	if d.source.written(d.file) {
		return picture{}, errGrowing
	}
	p.pixels = d.buffers.free(d.width * d.height * 3 / 2)
	// ffmpeg told of its last packet just before this picture, by a pipe that may not have been read yet.
	// Halfway through the picture that has had its turn, and ffmpeg has not gone on to the next.
	half := len(p.pixels.i420) / 2
	if _, err := io.ReadFull(d.pictures, p.pixels.i420[:half]); err != nil {
		return picture{}, err
	}
	runtime.Gosched()
	d.mu.Lock()
	packets := d.holding.Packets()
	d.mu.Unlock()
	if _, err := io.ReadFull(d.pictures, p.pixels.i420[half:]); err != nil {
		return picture{}, err
	}
	var n, microseconds int64
	var seconds string
	if _, err := fmt.Fscanf(d.stamps, "frame:%d pts:%d pts_time:%s\nk=1\n", &n, &microseconds, &seconds); err != nil {
		return picture{}, fmt.Errorf("a picture has no timestamp: %w", err)
	}
	p.stamp = time.Duration(microseconds) * time.Microsecond
	d.mu.Lock()
	defer d.mu.Unlock()
	p.held = d.holding.Picture(p.stamp, packets)
	return p, nil
}
