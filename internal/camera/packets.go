package camera

import (
	"bufio"
	"bytes"
	"cmp"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/steadycast/steadycast/internal/camera/age"
)

// packetOutputs have ffmpeg write a line for each packet, with both its timestamps; another, with
// its length; and the packet, a keyframe after the parameter sets. A muxer would hold timestamps still when they go back, so it is
// given a count for the decoding one. The real one rides in the duration, and both are lifted above the count.
// The filter that does that lets a packet go only when the next has come, so each line tells of the next.
const (
	packetOutputs = `-map 0:v:0 -c:v copy -copyinkf -f framecrc -flush_packets 1
		-bsf:v setts=dts=N:pts=if(eq(NEXT_PTS\,NOPTS)\,NEXT_DTS\,NEXT_PTS)+2^48:duration=NEXT_DTS+2^48 pipe:3` +
		copied + `-f framecrc pipe:4` + copied + `-f data pipe:5`
	copied = ` -map 0:v:0 -c:v copy -copyinkf -bsf:v dump_extra -flush_packets 1 `
	lifted = 1 << 48
)

// watchPackets learns the reordering from what the framecrc muxer writes.
func (d *decoder) watchPackets(packets io.Reader) {
	var reordering age.Reordering
	var ticks, seconds, n, dts, pts, last, own time.Duration
	var nth, size int64
	var lastRead time.Time
	var start joining
	var gaps gaps
	var predicted bool // some picture has been built on another
	for lines := bufio.NewScanner(packets); lines.Scan(); {
		if _, err := fmt.Sscanf(lines.Text(), "0, %d, %d, %d, %d,", &n, &pts, &dts, &size); err != nil || ticks <= 0 {
			fmt.Sscanf(lines.Text(), "#tb 0: %d/%d", &seconds, &ticks) // or another line of the header
			if codec, ok := strings.CutPrefix(lines.Text(), "#codec_id 0: "); ok {
				start.codec = codec
				d.heedTimeBase(codec, int(seconds), int(ticks))
				d.multipart.Store(d.untimed.Load() && ticks == assumedRate && !d.source.web()) // by HTTP, its parts may give no lengths
				if d.lossy && (d.untimed.Load() || codec == "hevc" && d.headed.Load() || hidesSplices(codec)) {
					d.uncounted.Store(true)
				}
			}
			continue
		}
		if nth++; start.midway(lines.Text()) {
			d.lose(0, joinedLate)
		}
		if !start.decodes(lines.Text()) || dts < lifted/2 { // the last packet has no next
			continue
		}
		tick := float64(seconds*time.Second) / float64(ticks)
		dts, pts = time.Duration(float64(dts-lifted)*tick), time.Duration(float64(pts-lifted)*tick)
		later := !lastRead.IsZero()
		if later && jumped(dts-last, time.Since(lastRead)) { // it may be another encoder
			reordering = age.Reordering{}
		}
		d.heedPacket(lines.Text(), own)
		key, _ := flagsOf(lines.Text())
		if copied := d.keyframe.Load(); copied != nil && copied.nth == nth && later && d.untimed.Load() && (start.codec == "h264" || start.codec == "hevc") {
			d.setsOnce.Store(size < copied.size && copied.spss == 1) // its copy has been given the stream's first sets, and has no others
		}
		if predicted = predicted || !key; later && gaps.room(dts-last) > int(d.shows.Load()) && predicted {
			d.lose(0, unexplainedGap)
		}
		if predicted && d.lossy && d.hidesGaps.Load() {
			d.uncounted.Store(true)
		}
		own, last, lastRead = pts, dts, time.Now()
		d.reordering.Store(int32(reordering.Observe(dts, pts)))
		d.mu.Lock()
		d.holding.Packet(dts, pts)
		d.damage.Held = d.reordered()
		d.mu.Unlock()
	}
}

// heedTimeBase notes what a stream's time base says of its container. Each reader of the packets calls it, since either may be first.
func (d *decoder) heedTimeBase(codec string, seconds, ticks int) {
	d.untimed.Store(untimed(codec, seconds, ticks))
	if !d.untimed.Load() && (ticks != ticksPerSecond || needsHeader(codec)) {
		d.headed.Store(true)
	}
}

// watchKeyframes reads what each says of its encoder, since that can be replaced within a connection.
// Of the packets between it reads only their place in the stream.
func (d *decoder) watchKeyframes(lengths, packets io.Reader) {
	start := make([]byte, 4096) // an encoder's settings come before the picture
	var whole bytes.Buffer
	var follower follower
	var join joining
	var nth int64
	var header newRecord
	var seconds, ticks int
	for lines := bufio.NewScanner(lengths); lines.Scan(); {
		var dts, pts, other, size int64
		if _, err := fmt.Sscanf(lines.Text(), "0, %d, %d, %d, %d,", &dts, &pts, &other, &size); err != nil {
			fmt.Sscanf(lines.Text(), "#tb 0: %d/%d", &seconds, &ticks) // or another line of the header
			if codec, ok := strings.CutPrefix(lines.Text(), "#codec_id 0: "); ok {
				follower.codec, join.codec = codec, codec
				d.heedTimeBase(codec, seconds, ticks)
				d.mayThread.Store(codec != "h264")
			}
			d.source.track.header(lines.Text())
			continue
		}
		n, _ := io.ReadFull(packets, start[:min(size, int64(len(start)))])
		key, _ := flagsOf(lines.Text())
		d.source.track.packet(start[:n], size, dts, key)
		d.source.track.arrived(pts)
		header.heed(follower.codec, lines.Text(), d.tap)
		if nth++; key {
			d.keyframe.Store(&copiedPacket{nth, size, countSPS(follower.codec, start[:n])})
			d.heedKeyframe(follower.codec, header.before(follower.codec, start[:n], key))
			d.keepSets(follower.codec, start[:n])
		}
		if size > largestWhole && d.mayBeMPEGTS() {
			d.large.Add(1)
		}
		packet := start[:n]
		if readWhole(follower.codec) {
			whole.Reset()
			io.CopyN(&whole, io.MultiReader(bytes.NewReader(packet), packets), size)
			packet = whole.Bytes()
		}
		if join.decodes(lines.Text()) {
			follower.follow(d, header.before(follower.codec, packet, key), key, dts)
		}
		rest := io.Discard
		if follower.codec == "h264" && join.keyed && d.mayBeMPEGTS() {
			rest = swapWatch{d}
		}
		rest.Write(packet)
		if unread := size - int64(len(packet)); unread > 0 {
			io.CopyN(rest, packets, unread)
		}
	}
}

// copiedPacket is a packet's place in the stream, the length of its copy, and how many SPSs that has.
type copiedPacket struct {
	nth, size int64
	spss      int
}

func countSPS(codec string, packet []byte) (n int) {
	const avcSPS, hevcSPS = 7, 33
	for unit := range nalUnits(packet, false) {
		if len(unit) > 0 && (codec == "h264" && unit[0]&0x1f == avcSPS || codec == "hevc" && unit[0]>>1 == hevcSPS) {
			n++
		}
	}
	return n
}

// largestWhole is about the most of a packet that ffmpeg gathers from MPEG-TS before it hands that on. The picture before
// a larger one is then known to have ended, a frame sooner than others are. The option that would raise it is refused by every other format.
const largestWhole = 200_000

func (d *decoder) mayBeMPEGTS() bool {
	return !d.headed.Load() && !d.untimed.Load()
}

// joining leaves out the packets before a stream's first keyframe, as our decoder does.
// Its H.264, H.265 and MPEG-4 do not wait for one, and a stream that refreshes gradually never has another.
type joining struct {
	codec        string
	keyed, begun bool
}

func (j *joining) eager() bool { return j.codec == "h264" || j.codec == "hevc" || j.codec == "mpeg4" }

// midway reports whether a line is the first, and our decoder will build its picture on grey for lack of a keyframe.
func (j *joining) midway(line string) bool {
	key, _ := flagsOf(line)
	first := !j.begun
	j.begun = true
	return first && !key && j.eager()
}

func (j *joining) decodes(line string) bool {
	key, _ := flagsOf(line)
	j.keyed = j.keyed || key
	return j.keyed || j.eager()
}

func (d *decoder) heedKeyframe(codec string, start []byte) {
	if hasRecord(start) {
		d.headed.Store(true)
	}
	if codec != "" && codec != "h264" && codec != "hevc" {
		start = nil // it has no parameter sets, though a JPEG's bytes can pass for one
	}
	o := readOpening(start)
	if o.said {
		d.named.Store(true)
	}
	if last := d.opening.Load(); last == nil || o.replaces(*last) {
		if last != nil && !o.said && sameEncoder(o.sps, last.sps) {
			o.amends = cmp.Or(last.amends, last)
		}
		d.opening.Store(&o)
	}
}

// follower tells a decoder what its packets' sequence shows.
type follower struct {
	codec   string
	headers headers
	missing
	parts      parts
	keyed      bool // some picture has been a keyframe
	refreshing int  // pictures, until the last refresh is complete
	dts        int64
	guesses    bool // its decoding timestamps are made up
}

func (f *follower) follow(d *decoder, start []byte, key bool, dts int64) {
	defer d.packets.Add(1)
	d.codec.Store(f.codec)
	step := time.Duration(dts - f.dts) // in any unit
	f.dts = dts
	if f.codec == "h264" {
		f.followRefresh(d, start, key)
	}
	depth := f.headers.Depth()
	p := f.headers.clues(f.codec, start, key)
	p.step, p.counted, p.guessed = step, d.untimed.Load(), f.guesses || d.copies && d.headed.Load()
	f.checkSyntax(d, start, key)
	if key && p.Headless {
		d.cut(packetsMissing)
	}
	if f.headers.Depth() != depth { // it is another encoder
		f.sequence = sequence{}
	}
	f.lossless = d.source.Lossless
	if found := f.before(p); found.why != "" {
		d.lostBefore(found, key)
	}
	if p.numbered {
		d.shows.Store(int32(shownBy(f.codec, p.slice)))
		f.reordered(d, f.sequence.reorders(p.slice))
	} else if f.codec == "mpeg4" && d.headed.Load() { // elsewhere its timestamps show them, and a loss could join two runs
		f.reordered(d, f.sequence.lasts(isBVOP(start)))
	}
}

// reordered tells the decoder of the longest run of B-frames.
func (f *follower) reordered(d *decoder, run int) {
	held := reorderedBy(run, f.headers.Depth())
	if isMPEG2(f.codec) || f.codec == "mpeg4" { // theirs are never nested, and our decoder waits for one picture
		held = run + 1
	}
	if f.headers.lowDelay && run == 0 { // then it waits for none
		held = 0
	}
	d.bFrames.Store(int32(held))
	d.outOfOrder.Store(run > 0)
}

// needsHeader reports whether a codec has no place in MPEG-TS, so that its container must have a header. These have no record to show that.
func needsHeader(codec string) bool {
	return codec == "vp8" || codec == "vp9" || codec == "mjpeg"
}

// hasRecord reports whether a keyframe's parameter sets came in a container's header, as in MP4: they are then a record
// that begins with its version (ISO/IEC 14496-15 §5.3.3), or AV1's marker. MPEG-TS and bare streams have start codes.
func hasRecord(keyframe []byte) bool { return len(keyframe) > 0 && keyframe[0]&0x7f == 1 }
