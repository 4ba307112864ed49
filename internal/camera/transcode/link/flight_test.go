package link

import (
	"context"
	"fmt"
	"regexp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/camera/container"
	"github.com/steadycast/steadycast/internal/camera/decode"
	"github.com/steadycast/steadycast/internal/camera/encode"
	"github.com/steadycast/steadycast/internal/camera/ingest"
	"github.com/steadycast/steadycast/internal/camera/source"
	"github.com/steadycast/steadycast/internal/camera/transcode"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

const (
	step, top = time.Second / 30, 2
	// What ffmpeg takes for 1080p: to start, to decode a picture, and to encode it.
	starts, decodes, encodes = 150 * time.Millisecond, 7 * time.Millisecond, 8 * time.Millisecond
)

// A frame or a unit names its camera, its picture, its maker, and the picture of that maker's which it is built on, or 0.
const label = "<%s %d %s %d>"

var labels = regexp.MustCompile(`<(\S+) (\d+) (\S+) (\d+)>`)

func numberOf(u source.Unit) int { return int(u.PTS / step) }

// model stands in for transcode.Local.
type model struct {
	reserve func(float64) bool
	hung    *atomic.Bool
}

var models atomic.Int32

func (m model) Run(ctx context.Context, job *transcode.Job) error {
	budget, status := transcode.Budget{Reserve: m.reserve}, transcode.Status{}
	defer budget.Release()
	grant := func() (err error) {
		if status.Granted, err = budget.Grant(job.Ladder, job.Orders()); err == nil {
			job.Reports.Status(status)
		}
		return err
	}
	u, err := job.Units.Await(ctx, 0)
	if err != nil {
		return nil
	}
	if err := grant(); err != nil {
		return err
	}
	made, joined, flowing := &modelLayers{job: job, name: fmt.Sprint(models.Add(1))}, job.Units.Newest().Nth, false
	broken := false
	for time.Sleep(starts); err == nil && ctx.Err() == nil; u, err = job.Units.Await(ctx, u.Nth+1) {
		time.Sleep(decodes)
		waitWhile(ctx, m.hung)
		broken = !u.Key && (broken || u.Lost) // for which H.265's decoder gives nothing
		if u.Nth < joined || broken {
			continue
		}
		if err := grant(); err != nil {
			return err
		}
		flowing = flowing || time.Since(u.Arrived) < 60*time.Millisecond
		live := flowing && !job.Deadline.TooOld(time.Since(u.Dated))
		job.Reports.Picture(transcode.Picture{Picture: source.Picture{ID: source.ID{Ticks: container.Ticks(u.PTS)}, Malformed: isMalformed(numberOf(u))}, Unit: u, Dated: true, Live: live})
		if live {
			made.offer(u, status.Granted)
		}
	}
	return nil
}

type modelLayers struct {
	job          *transcode.Job
	name         string
	pictures     int
	last, passed [media.MaxLayers]int
	heeded       [media.MaxLayers]uint32
}

// offer makes the lower layers of every other picture, and passes the top one through from a keyframe until another is asked for.
func (m *modelLayers) offer(u source.Unit, granted media.LayerSet) {
	time.Sleep(encodes)
	m.pictures++
	for layer := range m.job.Ladder {
		if !granted.Has(media.Layer(layer)) {
			m.last[layer], m.passed[layer] = 0, 0
		}
		if !granted.Has(media.Layer(layer)) || layer < top && m.pictures%2 == 0 {
			continue
		}
		if asked := m.job.Keyframes(layer); asked != m.heeded[layer] {
			m.heeded[layer], m.last[layer], m.passed[layer] = asked, 0, 0
		}
		f := transcode.Frame{Nth: u.Nth, Layer: layer, Codec: client.H264, Keyframe: u.Key}
		if layer == top && u.Passable && (u.Key || m.passed[layer] > 0 && m.passed[layer] == u.Nth-1) {
			m.passed[layer], m.last[layer] = u.Nth, 0
		} else {
			f.Keyframe, f.Data = m.last[layer] == 0, fmt.Appendf(nil, label, labels.FindSubmatch(u.Data)[1], numberOf(u), m.name, m.last[layer])
			m.last[layer] = numberOf(u)
		}
		m.job.Reports.Frame(f)
	}
}

// flight is a pilot, its crew, and a viewer on each layer who checks every frame.
type flight struct {
	*zone
	crew      transcode.Crew
	began     time.Time
	wanted    atomic.Uint32
	loses     atomic.Bool // something before its next unit
	keyframes [media.MaxLayers]atomic.Uint32

	mu      sync.Mutex
	viewers [media.MaxLayers]viewer
	judged  map[int]bool // whether each is malformed, as a decoder has told the recorder
}

type viewer struct {
	number int
	maker  string
	at     time.Time
	wait   time.Duration // the longest
}

// fly starts one that has a keyframe in so many pictures, and is watched on all layers.
func (z *zone) fly(name string, group int, passable bool) *flight {
	f := &flight{zone: z, began: time.Now(), judged: map[int]bool{}}
	f.wanted.Store(0b111)
	room := &pool{Peers: z.peers, zone: z}
	f.crew = transcode.Crew{
		Settings: transcode.Settings{Camera: name, Ladder: encode.Ladder{}.OrUsual(), Log: z.log.With("camera", name)},
		Units:    new(source.Replay), Reserve: room.reserve, Pool: room, Write: f.show, Observers: source.Observers{All: []source.Observer{f}},
		Home: func(reserve func(float64) bool) transcode.Transcoder {
			if z.atHome != nil {
				return z.atHome
			}
			return model{reserve, new(atomic.Bool)}
		},
		Keyframes: func(layer int) uint32 { return f.keyframes[layer].Load() },
	}
	z.running.Go(func() {
		defer f.crew.Rest()
		for n := 1; z.life.Err() == nil; n++ {
			time.Sleep(time.Until(f.filmed(n).Add(20 * time.Millisecond)))
			key, builtOn := n%group == 1, n-1
			if key {
				builtOn = 0
			}
			u := ingest.Unit{Codec: ingest.H264, PTS: time.Duration(n) * step, DTS: time.Duration(n) * step, Key: key, Lost: f.loses.Swap(false), Arrived: time.Now()}
			u.Data = fmt.Appendf([]byte("\x00\x00\x01\x41"), label, name, n, "pilot", builtOn)
			f.crew.Units.Add(source.Unit{Unit: u, Dated: f.filmed(n), Passable: passable}, false)
			f.crew.Review(z.life, transcode.Orders{Wanted: media.LayerSet(f.wanted.Load()), Codec: client.H264, Shape: decode.Shape{Width: 1920, Height: 1080, Rate: 30}})
		}
	})
	return f
}

func (f *flight) filmed(number int) time.Time { return f.began.Add(time.Duration(number) * step) }

func (f *flight) Unit(source.ID, ingest.Unit) {}

func (f *flight) Picture(p source.Picture) {
	f.mu.Lock()
	defer f.mu.Unlock()
	number := int((p.ID.Ticks + 1500) / 3000)
	if _, seen := f.judged[number]; seen {
		f.Errorf("%s: picture %d was observed twice", f.crew.Camera, number)
	}
	f.judged[number] = p.Malformed
}

// isMalformed says which pictures every decoder finds so. A recorder lists those that it is told of, and reads
// those of which it hears nothing. So damage can go unlisted only if it is given another picture's verdict, or none with the picture.
func isMalformed(number int) bool { return number%7 == 3 }

func (f *flight) wantOwnVerdicts() {
	f.mu.Lock()
	defer f.mu.Unlock()
	told := false
	for number, malformed := range f.judged {
		if told = told || malformed; malformed != isMalformed(number) {
			f.Errorf("%s: the recorder is told that picture %d is malformed: %v", f.crew.Camera, number, malformed)
		}
	}
	if !told {
		f.Errorf("%s's recorder has heard of no damage", f.crew.Camera)
	}
}

// passedOver returns the pictures of which the recorder has had no verdict. A fault may cost a second of those that were filmed
// within a second of it, which the recorder then reads for itself. The flight's first and last seconds are left out.
func (f *flight) passedOver(faults [][2]time.Time) (numbers []int) {
	f.mu.Lock()
	defer f.mu.Unlock()
	spent := make([]int, len(faults))
	for n := 30; time.Since(f.filmed(n)) > time.Second; n++ {
		if _, judged := f.judged[n]; judged {
			continue
		}
		i := slices.IndexFunc(faults, func(lasted [2]time.Time) bool {
			return f.filmed(n+30).After(lasted[0]) && f.filmed(n-30).Before(lasted[1])
		})
		if i < 0 || spent[i] == 30 {
			numbers = append(numbers, n)
		} else {
			spent[i]++
		}
	}
	return numbers
}

func (f *flight) show(frame client.Frame) {
	f.mu.Lock()
	defer f.mu.Unlock()
	var camera, maker string
	var number, builtOn int
	fmt.Sscanf(string(labels.Find(frame.Data)), label, &camera, &number, &maker, &builtOn)
	v := &f.viewers[frame.Layer]
	follows := builtOn == 0 && frame.Keyframe || builtOn == v.number && maker == v.maker && !frame.Keyframe
	if camera != f.crew.Camera || number <= v.number || !follows {
		f.Errorf("%s: layer %d has a wrong picture, %q, after %s's %d", f.crew.Camera, frame.Layer, frame.Data, v.maker, v.number)
	}
	if !frame.Captured.Equal(f.filmed(number)) {
		f.Errorf("%s: picture %d is dated %v after it was filmed", camera, number, frame.Captured.Sub(f.filmed(number)))
	}
	if time.Since(frame.Captured) <= media.Deadline { // no viewer is shown an older one
		if !v.at.IsZero() {
			v.wait = max(v.wait, time.Since(v.at))
		}
		v.at = time.Now()
	}
	v.number, v.maker = number, maker
}

// longestWait returns that of any layer's viewer, since it was last asked.
func (f *flight) longestWait() (longest time.Duration) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for layer := range f.viewers {
		v := &f.viewers[layer]
		longest, v.wait = max(longest, v.wait, time.Since(v.at)), 0
	}
	return longest
}
