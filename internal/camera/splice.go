package camera

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"io"
	"slices"
	"strings"
	"time"
)

// A decoder that takes over a stream is given its header, and its bytes from a keyframe on.
// Its pictures are passed over up to the last one that was had, which is known by its checksum.

const (
	mostKeyframesTracked, mostPicturesTracked = 4096, 256
	// A keyframe's bytes were given at most so long, and so many more, before ffmpeg told of it.
	toldWithin, readAhead = 3 * time.Second, 512 << 10
	// usualHeader is more than that of any container whose demuxer finds its own way across a cut.
	usualHeader = 16 << 10
	// ffmpeg makes up the timestamps that a stream lacks, and two decoders may do so this differently.
	stampsAgree = time.Second
)

// track is how far one decoder has got in a tape, whose lock it is under. A nil track follows nothing.
type track struct {
	*tape
	format         string // ffmpeg's name for it
	seconds, ticks int64  // its time base
	extradata      []byte // which ffmpeg puts before each keyframe that it tells of

	packets     int
	firstDTS    time.Duration
	first, next int64 // where the first packet begins, and the last ends
	scattered   bool  // packets do not lie whole in the stream, so those are not known
	keyframes   []trackedKeyframe
	toldAt      time.Time // of the last packet
	useful      int64     // how much had been given by the last packet

	came []cameAt // the last packets, if they are not scattered

	// Only the decoder's reader uses these.
	firstStamp time.Duration
	pictures   []trackedPicture
}

type trackedKeyframe struct {
	dts          time.Duration
	after, begin int64 // where the packet before it ends, and where it begins
	told         time.Time
	given        int64 // by then
}

type trackedPicture struct {
	stamp    time.Duration // ffmpeg's
	checksum uint32
}

// logged takes a line of ffmpeg's log.
func (t *track) logged(line string) {
	if _, named, ok := strings.Cut(line, "[info] Input #0, "); ok && t != nil {
		t.mu.Lock()
		defer t.mu.Unlock()
		t.format, _, _ = strings.Cut(named, ",")
	}
}

// header takes a line that the framecrc muxer writes before any packet's.
func (t *track) header(line string) {
	if t == nil {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	var size uint16
	if _, err := fmt.Sscanf(line, "#extradata 0: %d,", &size); err == nil {
		t.extradata = make([]byte, size)
	}
	fmt.Sscanf(line, "#tb 0: %d/%d", &t.seconds, &t.ticks) // or another line
}

// packet finds the next in the stream, by its first bytes.
func (t *track) packet(start []byte, size, dts int64, key bool) {
	if t == nil {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if key {
		added := copy(t.extradata, start)
		start, size = start[added:], size-int64(added)
	}
	at := -1
	if !t.scattered && (len(start) > 0 || size == 0) {
		at = bytes.Index(t.from(t.next), start)
	}
	k := trackedKeyframe{time.Duration(float64(dts) * float64(t.seconds*int64(time.Second)) / float64(t.ticks)), t.next, t.next + int64(at), time.Now(), t.given}
	if t.toldAt = time.Now(); !t.cutOff {
		t.useful = t.given
	}
	if t.packets++; t.packets == 1 {
		t.first, t.firstDTS = k.begin, k.dts
	}
	if t.scattered, t.next = at < 0, k.begin+size; key {
		t.keyframes = append(t.keyframes[max(0, len(t.keyframes)-mostKeyframesTracked):], k)
	}
}

func (t *track) lastPacket() time.Time {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.toldAt
}

// picture takes the next, with ffmpeg's own timestamp.
func (t *track) picture(p picture) {
	if t == nil {
		return
	}
	if len(t.pictures) == 0 {
		t.firstStamp = p.stamp
	}
	t.pictures = append(t.pictures[max(0, len(t.pictures)-mostPicturesTracked):], trackedPicture{p.stamp, crc32.ChecksumIEEE(p.pixels.i420)})
}

// skew returns how far the packets' timestamps are ahead, if ffmpeg counts the pictures from zero whatever those say.
func (t *track) skew() time.Duration { return max(0, t.firstDTS-t.firstStamp) }

// skipToNext cuts the tape for another writer's stream, if one may follow what a decoder made pictures of.
// A container with a header must be known to have ended. It returns why some of what follows may be lost.
func (t *track) skipToNext(joinable bool) (skips bool, lost error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if at, are := t.foreign(); are && len(t.headers) == 0 {
		t.beginAt(at)
		return true, errForeign
	}
	places, from := t.headers, t.next
	if t.scattered {
		from = t.useful
	}
	goesOn := t.ended == nil && time.Since(t.grewAt) < connectPatience/2 || len(t.from(from)) > usualHeader // or else it is only a trailer
	if n, _ := slices.BinarySearch(t.gaps, max(from, t.base)); len(places) == 0 && joinable && goesOn {
		if places = t.gaps[n:]; from < t.base && !t.frames.Known() {
			lost = errForeign
		}
	}
	if len(places) > 0 {
		t.beginAt(places[0])
	}
	return len(places) > 0, lost
}

// handOver is where a decoder left off.
type handOver struct {
	pictures []trackedPicture // its last
	ours     time.Duration    // our stamp of the last
	// The timestamp that it gave the packet with which the next begins, and whether the next counts them anew.
	firstDTS time.Duration
	counted  bool
}

// rewind cuts the tape for the decoder that follows d, which has had a picture. It returns how many bytes it has taken out.
func (t *track) rewind(d *decoder) (h *handOver, removed int64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	h = &handOver{pictures: t.pictures, ours: d.counter.ours}
	n, last := len(t.keyframes)-1, t.pictures[len(t.pictures)-1].stamp+t.skew()
	if t.format == "mov" { // a fragment may begin between keyframes, and its first pictures are then doubted
		last -= time.Second
	}
	for n >= 0 && t.keyframes[n].dts > last {
		n--
	}
	n-- // B-frames and a gradual refresh are built on the interval before
	header, at, exact := t.head[:min(len(t.head), usualHeader)], int64(0), false
	if cut := cuts[t.format]; cut != nil && !t.scattered && t.first <= int64(len(t.head)) {
		if kept := slices.IndexFunc(t.keyframes, func(k trackedKeyframe) bool { return k.after > t.base }); kept >= 0 && (n >= kept || t.base > 0) {
			k := t.keyframes[max(n, kept)]
			header, at = cut(t, k)
			h.firstDTS, h.counted, exact = k.dts-t.skew(), !slices.Contains([]string{"ivf", "flv", "mov"}, t.format), true
		}
		if sets := d.bareSets(); sets != nil && exact {
			header = sets.units
		}
	} else {
		for _, k := range t.keyframes[:max(0, n)] {
			if t.keyframes[n+1].told.Sub(k.told) > toldWithin {
				at = k.given - readAhead
			}
		}
	}
	if at = max(at, t.base); !exact && at < int64(len(header)) {
		header = header[:at]
	}
	t.splice(header, at)
	return h, at - int64(len(header))
}

// progress is how far the next decoder has got.
type progress uint8

const (
	shortOfLast progress = iota
	atLast
	// atLastWithLoss follows an ffmpeg that was asked to end. That gives the picture which it holds, before the B-frames that it has not read.
	atLastWithLoss
	// pastLast is by its timestamps alone.
	pastLast
)

func (h *handOver) progressOf(t *track) progress {
	had, now := h.pictures, t.pictures
	last, p := had[len(had)-1], now[len(now)-1]
	if t.mu.Lock(); h.counted {
		p.stamp += h.firstDTS - t.firstDTS + t.skew()
	}
	t.mu.Unlock()
	from := last.stamp - stampsAgree
	for _, twin := range had[:len(had)-1] { // as in a scene that stands still
		if twin.checksum == last.checksum && twin.stamp < last.stamp {
			from = max(from, (twin.stamp+last.stamp)/2)
		}
	}
	switch same := p.checksum == last.checksum && p.stamp > from; {
	case same && len(had) > 1 && len(now) > 1 && had[len(had)-2].checksum != now[len(now)-2].checksum:
		return atLastWithLoss
	case same:
		return atLast
	case p.stamp > last.stamp+stampsAgree:
		return pastLast
	}
	return shortOfLast
}

// cuts give a stream's header, and where it is to go on for a keyframe. Other formats have marks that their demuxers seek.
var cuts = map[string]func(*track, trackedKeyframe) (header []byte, at int64){
	"h264": cutBare, "hevc": cutBare, "mpegvideo": cutBare, "m4v": cutBare, "mjpeg": cutBare, "jpeg_pipe": cutBare, "mpjpeg": cutBare,
	"ivf": func(t *track, k trackedKeyframe) ([]byte, int64) { return t.head[:min(32, t.first)], k.after },
	"avi": func(t *track, k trackedKeyframe) ([]byte, int64) { return t.through("movi"), k.after },
	"yuv4mpegpipe": func(t *track, k trackedKeyframe) ([]byte, int64) {
		return t.through("\n"), k.after + int64(bytes.Index(t.from(k.after), []byte("FRAME")))
	},
	"flv": func(t *track, k trackedKeyframe) ([]byte, int64) {
		const fileHeader, tagHeader, trailer = 13, 11, 4
		var end int64
		for next := int64(fileHeader); next+tagHeader <= t.first; next += tagHeader + int64(binary.BigEndian.Uint32(t.head[next:])&maxFrame) + trailer {
			end = next
		}
		return t.head[:end], k.after + trailer
	},
	"mov": func(t *track, k trackedKeyframe) ([]byte, int64) {
		const fragment, size = "moof\x00\x00\x00\x10mfhd", 4
		return t.head[:max(0, bytes.Index(t.head, []byte(fragment))-size)], t.base + int64(bytes.LastIndex(t.tail.Bytes()[:k.begin-t.base], []byte(fragment))-size)
	},
}

func cutBare(t *track, k trackedKeyframe) ([]byte, int64) { return t.extradata, k.after }

func (t *track) through(mark string) []byte { return bytes.SplitAfterN(t.head, []byte(mark), 2)[0] }

// copyFragments copies MP4 from which so many bytes were taken after its header. A fragment may say where
// its samples are from the start of the stream (ISO/IEC 14496-12 §8.8.7).
func copyFragments(to io.Writer, from io.Reader, removed int64) {
	const boxHeader, hasBaseOffset = 8, 1
	for {
		box, err := readBytes(from, boxHeader)
		if err != nil {
			return
		}
		to.Write(box) // if that fails, its reader has ended, and so will from
		switch size := binary.BigEndian.Uint32(box); {
		case size < boxHeader: // it has no end, or is over 4 GB
			io.Copy(to, from)
		case string(box[4:]) == "moof", string(box[4:]) == "traf": // their boxes come next
		case string(box[4:]) == "tfhd":
			if box, _ = readBytes(from, size-boxHeader); len(box) >= 16 && box[3]&hasBaseOffset != 0 {
				binary.BigEndian.PutUint64(box[8:], binary.BigEndian.Uint64(box[8:])-uint64(removed))
			}
			to.Write(box)
		default:
			io.CopyN(to, from, int64(size-boxHeader))
		}
	}
}
