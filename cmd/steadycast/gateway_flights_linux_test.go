package main

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"net"
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/bluenviron/gortmplib"
	rtmpcodecs "github.com/bluenviron/gortmplib/pkg/codecs"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/mpegts"
	tscodecs "github.com/bluenviron/mediacommon/v2/pkg/formats/mpegts/codecs"
	srt "github.com/datarhei/gosrt"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/archive"
	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/camera/cameratest"
)

// These are pilots whose every picture shows whose it is and its number, with a viewer each, and the checks of what they sent.

const (
	flightRate, flightGroup = 15, 15 // pictures a second, and between keyframes
	flightStep              = time.Second / flightRate
	flightLength            = 300 * flightRate
)

// flight is a pilot who calls again whenever its call fails. Its timestamps carry on across calls.
type flight struct {
	*airfield
	id                  byte
	name, protocol, key string
	film                [][][]byte
	redial, landed      chan struct{}
	land                context.CancelFunc

	mu     sync.Mutex
	lag    time.Duration     // by which it sends late
	filmed map[int]time.Time // by number, of the pictures that were sent
	calls  []*flightCall
	shown  []sighting
}

type flightCall struct {
	from string
	sent []int
	// owed is how many of those must be recorded, if its process was killed. Otherwise it is -1, for all.
	owed int
}

type sighting struct {
	client.Frame
	at time.Time
}

// codeOf is what a picture shows, as 32 squares that are black or white.
func codeOf(id byte, number int) uint32 {
	plain := []byte{id, byte(number >> 8), byte(number), 0}
	plain[3] = byte(crc32.ChecksumIEEE(plain))
	return binary.BigEndian.Uint32(plain)
}

func (s site) shoot(id byte) (film [][][]byte) {
	var raw []byte
	for number := range flightLength {
		for bit := range 32 {
			raw = append(raw, byte(codeOf(id, number)>>bit&1*255))
		}
	}
	encoder := s.command("ffmpeg -v error -f rawvideo -pix_fmt gray -s 8x4 -r %d -i - -vf scale=128:64:flags=neighbor -pix_fmt yuv420p -c:v libx264 -preset ultrafast -tune zerolatency -threads 1 -g %d -x264-params aud=1:scenecut=0 -f h264 -", flightRate, flightGroup)
	encoder.Stdin = bytes.NewReader(raw)
	const delimiter = "\x00\x00\x00\x01\x09"
	for number, picture := range bytes.Split(testkit.Must(encoder.Output()), []byte(delimiter))[1:] {
		var units h264.AnnexB
		testkit.Must(0, units.Unmarshal(picture[1:]))
		label := fmt.Appendf([]byte{byte(h264.NALUTypeSEI), 5, 24}, "steadycast-test:%03d%05d\x80", id, number)
		film = append(film, slices.Insert(units, len(units)-1, label))
	}
	return film
}

// fly starts one. Its protocol is rtmp, rtmps, srt, or sealed for SRT with a passphrase.
func (a *airfield) fly(protocol string) *flight {
	id := byte(len(a.flights) + 1)
	f := &flight{airfield: a, id: id, name: fmt.Sprint(protocol, "-", id), protocol: protocol, film: a.shoot(id), filmed: map[int]time.Time{}}
	f.key, f.redial, f.landed = a.keyFor(f.name), make(chan struct{}, 1), make(chan struct{})
	a.flights = append(a.flights, f)
	viewer := testkit.Must(client.Watch(client.WatchConfig{Relays: []string{a.relay}, Camera: f.name, OnFrame: func(frame client.Frame) {
		frame.Data = slices.Clone(frame.Data)
		f.mu.Lock()
		defer f.mu.Unlock()
		f.shown = append(f.shown, sighting{frame, time.Now()})
	}}))
	flying, land := context.WithCancel(a.Context())
	f.land = func() { land(); <-f.landed; viewer.Close() }
	a.Cleanup(f.land)
	go f.run(flying)
	return f
}

// pilotLink is one call. Its send takes a picture and its number.
type pilotLink struct {
	from   net.Addr
	send   func([][]byte, int) error
	hangUp func()
}

func (a *airfield) dial(protocol, key string, first [][]byte) (*pilotLink, error) {
	if strings.HasPrefix(protocol, "rtmp") {
		c := &gortmplib.Client{URL: &url.URL{Scheme: protocol, Host: a.rtmp, Path: "/live/" + key}, Publish: true, TLSConfig: &tls.Config{InsecureSkipVerify: true}}
		if err := c.Initialize(a.Context()); err != nil {
			return nil, err
		}
		l := &pilotLink{from: c.NetConn().LocalAddr(), hangUp: func() { closeGently(c.NetConn()) }}
		if first == nil {
			return l, nil
		}
		track := &gortmplib.Track{Codec: &rtmpcodecs.H264{SPS: first[0], PPS: first[1]}}
		w := &gortmplib.Writer{Conn: c, Tracks: []*gortmplib.Track{track}}
		l.send = func(picture [][]byte, n int) error {
			return w.WriteH264(track, time.Duration(n)*flightStep, time.Duration(n)*flightStep, picture)
		}
		return l, w.Initialize()
	}
	config := srt.DefaultConfig()
	config.StreamId, config.PeerLatency, config.ConnectionTimeout = key, 80*time.Millisecond, 20*time.Second
	if protocol == "sealed" {
		config.StreamId, config.Passphrase = key[:len(key)-12], key
	}
	conn, err := srt.DialWithContext(a.Context(), "srt", a.srt, config)
	if err != nil {
		return nil, err
	}
	track, out := &mpegts.Track{Codec: &tscodecs.H264{}}, bufio.NewWriterSize(conn, 7*cameratest.TSLength)
	w := &mpegts.Writer{W: out, Tracks: []*mpegts.Track{track}}
	send := func(picture [][]byte, n int) error {
		if err := w.WriteH264(track, int64(n)*90_000/flightRate, int64(n)*90_000/flightRate, picture); err != nil {
			return err
		}
		return out.Flush()
	}
	return &pilotLink{conn.LocalAddr(), send, func() { conn.Close() }}, w.Initialize()
}

// closeGently reads what is left, since closing on unread bytes would throw away those that are unsent.
func closeGently(conn net.Conn) {
	conn.(interface{ CloseWrite() error }).CloseWrite()
	go func() {
		bufio.NewReader(conn).WriteTo(new(bytes.Buffer))
		conn.Close()
	}()
}

func (f *flight) run(flying context.Context) {
	defer close(f.landed)
	var link *pilotLink
	var call *flightCall
	began, failed := time.Now(), true
	for n := 0; n < len(f.film) && flying.Err() == nil; n++ {
		if n%flightGroup == 0 && (failed || len(f.redial) > 0) {
			next, err := f.dial(f.protocol, f.key, f.film[0])
			if err != nil {
				f.Log(f.name, "could not call:", err)
				f.refusals.Add(1)
				time.Sleep(flightStep)
				n--
				continue
			}
			if link != nil { // as with a modem that has lost its link, the old call is only silent at first
				time.AfterFunc(3*time.Second, link.hangUp)
			}
			if link, call, failed = next, (&flightCall{from: next.from.String(), owed: -1}), false; len(f.redial) > 0 {
				<-f.redial
			}
			f.mu.Lock()
			f.calls = append(f.calls, call)
			n = (max(n, int((time.Since(began)-f.lag)/flightStep)) + flightGroup - 1) / flightGroup * flightGroup
			f.mu.Unlock()
		}
		f.mu.Lock()
		lag := f.lag
		f.mu.Unlock()
		time.Sleep(time.Until(began.Add(time.Duration(n)*flightStep + lag)))
		filmed := time.Now().Add(-lag)
		if failed = failed || link.send(f.film[n], n) != nil; !failed {
			f.mu.Lock()
			f.filmed[n], call.sent = filmed, append(call.sent, n)
			f.mu.Unlock()
		}
	}
	if link != nil {
		time.Sleep(500 * time.Millisecond) // SRT's library throws away what it has yet to send
		link.hangUp()
	}
}

func (f *flight) callCount() int {
	f.mu.Lock()
	defer f.mu.Unlock()
	return len(f.calls)
}

// callAgain returns once it has.
func (f *flight) callAgain() {
	before := f.callCount()
	select {
	case f.redial <- struct{}{}:
	default:
	}
	f.until(f.name+" has called again", func() bool { return f.callCount() > before })
}

// awaitPictures waits until a second of them has been shown from now on.
func (f *flight) awaitPictures() {
	count := func() int {
		f.mu.Lock()
		defer f.mu.Unlock()
		return len(f.shown)
	}
	before := count()
	f.until(f.name+" is shown", func() bool { return count() >= before+flightRate })
}

var flightLabel = regexp.MustCompile(`steadycast-test:(\d{3})(\d{5})`)

// recorded returns the numbers of the pictures that a store lists. With strict, each piece must be there and sound.
func (f *flight) recorded(store archive.Dir, strict bool) map[int]bool {
	numbers := map[int]bool{}
	for p, err := range store.Pieces(f.Context(), f.name, time.Time{}) {
		var data []byte
		if err == nil {
			data, err = archive.Read(f.Context(), store, f.name, p)
		}
		if err == nil {
			err = archive.Verify(p, data)
		}
		if err != nil && strict {
			f.Errorf("%s has a bad piece, %s: %v", f.name, p.Key(), err)
		}
		for _, label := range flightLabel.FindAllSubmatch(data, -1) {
			id, number := testkit.Must(strconv.Atoi(string(label[1]))), testkit.Must(strconv.Atoi(string(label[2])))
			if picture := f.film[number]; id != int(f.id) || !bytes.Contains(data, picture[len(picture)-1]) {
				f.Errorf("%s has a wrong picture in %s: %d of pilot %d", f.name, p.Key(), number, id)
			}
			numbers[number] = true
		}
	}
	return numbers
}

// lacking returns the pictures that must be in a store, and are not.
func (f *flight) lacking(store archive.Dir, strict bool) (lost []int, owed int) {
	recorded := f.recorded(store, strict)
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, call := range f.calls {
		sent := call.sent
		if call.owed >= 0 {
			sent = sent[:call.owed]
		}
		lost, owed = append(lost, slices.DeleteFunc(slices.Clone(sent), func(n int) bool { return recorded[n] })...), owed+len(sent)
	}
	return lost, owed
}

// judgeShown checks that the viewer had only its pilot's pictures, whole, in order, and with no age too small.
// It returns their numbers. The flight must have landed.
func (f *flight) judgeShown() (numbers []int) {
	ivf := append([]byte("DKIF\x00\x00\x20\x00"), map[client.Codec]string{client.VP8: "VP80", client.H264: "H264"}[f.shown[0].Codec]...)
	ivf, _ = binary.Append(ivf, binary.LittleEndian, []uint32{64<<16 | 128, flightRate, 1, uint32(len(f.shown)), 0})
	for i, s := range f.shown {
		ivf, _ = binary.Append(ivf, binary.LittleEndian, []uint32{uint32(len(s.Data)), uint32(i), 0})
		ivf = append(ivf, s.Data...)
	}
	decoder := f.command("ffmpeg -v error -f ivf -i - -fps_mode passthrough -vf scale=8:4:flags=area -pix_fmt gray -f rawvideo -")
	decoder.Stdin = bytes.NewReader(ivf)
	pictures := slices.Collect(slices.Chunk(testkit.Must(decoder.Output()), 32))
	if len(pictures) != len(f.shown) {
		f.Fatalf("%s was shown %d frames, of which %d can be decoded", f.name, len(f.shown), len(pictures))
	}
	for i, squares := range pictures {
		var code uint32
		for bit, level := range squares {
			code |= uint32(level/128) << bit
		}
		number := int(code >> 8 & 0xffff)
		filmed, sent := f.filmed[number]
		switch under := f.shown[i].Reached.Sub(filmed); {
		case code != codeOf(f.id, number) || !sent || i > 0 && number <= numbers[i-1]:
			f.Errorf("%s was shown a wrong picture, %08x, after %v", f.name, code, numbers[max(0, i-3):])
		case under > cameratest.Unrevealed:
			f.Errorf("%s was shown picture %d as %v younger than it was", f.name, number, under)
		}
		numbers = append(numbers, number)
	}
	return numbers
}
