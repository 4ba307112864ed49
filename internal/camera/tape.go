package camera

import (
	"bytes"
	"cmp"
	"context"
	"io"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/steadycast/steadycast/internal/camera/framing"
	"github.com/steadycast/steadycast/internal/camera/ingest"
)

// A tape keeps so many of a stream's first bytes, which have any header, so many that a decoder has been given, and so many that it has not.
const tapedHead, tapedBehind, tapedAhead = 256 << 10, 32 << 20, 64 << 20

const mostGaps = 4096

// tape is a stream that is read at its source's pace, and can be read again.
type tape struct {
	mu      sync.Mutex
	changed sync.Cond
	head    []byte
	tail    bytes.Buffer
	// Where in the stream the tail begins, and how much of it the decoder has been given.
	base, given     int64
	begunAt, grewAt time.Time
	ended           error
	// Where it went on after a gap, as another writer's stream does, and where one begins.
	gaps, headers []int64
	frames        frames
	reads         reads
	cutOff        bool // the decoder is given no more
}

// newTape reads from until that ends, or life does.
func newTape(life context.Context, from io.Reader, lossy bool) *tape {
	r := &tape{grewAt: time.Now()}
	r.changed.L, r.frames.Lossy = &r.mu, lossy
	r.wakeAfter(life)
	go func() {
		for buffer, ended := make([]byte, 64<<10), error(nil); ended == nil; {
			n, err := from.Read(buffer)
			ended = cmp.Or(err, life.Err())
			r.add(life, buffer[:n], ended)
		}
	}()
	return r
}

func (r *tape) wakeAfter(ctx context.Context) {
	context.AfterFunc(ctx, func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.changed.Broadcast()
	})
}

// add returns once there is room for more.
func (r *tape) add(life context.Context, data []byte, ended error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	burst := time.Since(r.grewAt) > framing.Pause
	if at := r.base + int64(r.tail.Len()); at > 0 && len(data) > 0 && burst {
		if r.gaps = append(r.gaps[max(0, len(r.gaps)-mostGaps):], at); r.beginsAnother(data, time.Since(r.grewAt)) && len(r.headers) < mostGaps {
			r.headers = append(r.headers, at)
		}
	}
	if len(r.head) == 0 && len(data) > 0 {
		r.begunAt = time.Now()
	}
	r.head = append(r.head, data[:min(len(data), tapedHead-len(r.head))]...)
	r.tail.Write(data)
	if len(data) > 0 {
		r.reads.add(r.base+int64(r.tail.Len()), time.Now())
	}
	r.findRepeats(r.base + int64(r.tail.Len()-len(data)))
	r.follow(data, burst)
	r.grewAt, r.ended = time.Now(), ended
	for r.changed.Broadcast(); len(r.from(r.given)) > tapedAhead && life.Err() == nil; {
		r.changed.Wait()
	}
}

// hasHeader reports whether bytes begin a container. Each picture of WebP begins as AVI does.
func hasHeader(data []byte) bool {
	start := string(data[:min(len(data), 16)])
	return framing.BeginsContainer(data) && !strings.Contains(start, "WEBP")
}

// findRepeats notes where the stream's own header begins again with no gap, if that ends after a place.
func (r *tape) findRepeats(at int64) {
	const proof = 12 // bytes
	if len(r.head) < proof || !hasHeader(r.head) {
		return
	}
	mark := r.head[:proof]
	if isMP4(r.head) {
		mark = []byte(firstFragment)
	}
	for at = max(1, r.base, at-proof+1); len(r.headers) < mostGaps; at++ {
		n := bytes.Index(r.from(at), mark)
		if n < 0 {
			return
		}
		at += int64(n)
		near := max(1, r.base, at-usualHeader)
		if n = bytes.LastIndex(r.from(near)[:at-near+proof], r.head[:proof]); n >= 0 && !slices.Contains(r.headers, near+int64(n)) {
			r.headers = append(r.headers, near+int64(n))
		}
	}
}

// One writer of MP4 may repeat its header. Another's is followed by fragment number 1.
const firstFragment = "mfhd\x00\x00\x00\x00\x00\x00\x00\x01"

func isMP4(data []byte) bool { return len(data) >= 8 && string(data[4:8]) == "ftyp" }

// beginsAnother reports whether bytes that follow a gap are another stream's.
func (r *tape) beginsAnother(data []byte, gap time.Duration) bool {
	if isMP4(data) && isMP4(r.head) {
		return gap > sourcePatience
	}
	if hasHeader(data) || !hasHeader(r.head) && !framing.IsBare(r.head) {
		return hasHeader(data)
	}
	inMPEGTS, _ := ingest.CodecAt(data)
	return inMPEGTS != ""
}

// from returns the bytes from a place on, or none if that is not in the tail. The lock is held.
func (r *tape) from(at int64) []byte {
	if at -= r.base; at < 0 || at > int64(r.tail.Len()) {
		return nil
	}
	return r.tail.Bytes()[at:]
}

// splice makes the stream a header and what follows a place in the tail, to be read from its start. The lock is held.
func (r *tape) splice(header []byte, at int64) {
	moved := func(places []int64) (later []int64) {
		for _, place := range places {
			if place > at {
				later = append(later, place-at+int64(len(header)))
			}
		}
		return later
	}
	r.gaps, r.headers, r.cutOff = moved(r.gaps), moved(r.headers), false
	r.frames.origin += int64(len(header)) - at
	r.reads.origin += int64(len(header)) - at
	stream := append(bytes.Clone(header), r.from(at)...)
	r.head, r.tail, r.base, r.given = bytes.Clone(stream[:min(len(stream), tapedHead)]), *bytes.NewBuffer(stream), 0, 0
}

// silence returns how long ago it last grew.
func (r *tape) silence() time.Duration {
	r.mu.Lock()
	defer r.mu.Unlock()
	return time.Since(r.grewAt)
}

// begun returns when its first byte came, or zero.
func (r *tape) begun() time.Time {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.begunAt
}

// beginsJPEG reports whether the stream is bare MJPEG. It waits a moment for bytes that are yet to be read.
func (r *tape) beginsJPEG() bool {
	const moment = 100 * time.Millisecond
	waiting, stop := context.WithTimeout(context.Background(), moment)
	defer stop()
	r.wakeAfter(waiting)
	r.mu.Lock()
	defer r.mu.Unlock()
	for len(r.head) < len(framing.JPEGStart) && r.ended == nil && waiting.Err() == nil {
		r.changed.Wait()
	}
	return bytes.HasPrefix(r.head, []byte(framing.JPEGStart))
}

// cut has the decoder find the stream's end, and so give the pictures that it holds.
func (r *tape) cut() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.cutOff = true
	r.changed.Broadcast()
}

func (r *tape) wasCut() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.cutOff
}

// exhausted reports whether the decoder has been given all that it will be.
func (r *tape) exhausted() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.cutOff || r.ended != nil && len(r.from(r.given)) == 0
}

// tapeReader gives a decoder the stream up to its next header, for as long as that lives.
type tapeReader struct {
	*tape
	life context.Context
}

func (r *tape) reader(life context.Context) io.Reader {
	r.wakeAfter(life)
	return tapeReader{r, life}
}

func (r tapeReader) Read(p []byte) (int, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for len(r.from(r.given)) == 0 && r.ended == nil && !r.cutOff && r.life.Err() == nil {
		r.changed.Wait()
	}
	if len(r.headers) > 0 {
		p = p[:min(int64(len(p)), max(0, r.headers[0]-r.given))]
	}
	n := copy(p, r.from(r.given))
	if n == 0 || r.cutOff || r.life.Err() != nil {
		return 0, io.EOF
	}
	r.given += int64(n)
	r.base += int64(len(r.tail.Next(int(max(0, r.given-r.base-tapedBehind)))))
	r.changed.Broadcast()
	return n, nil
}
