package archiver

import (
	"bytes"
	"flag"
	"fmt"
	"io/fs"
	"log/slog"
	"net/netip"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/archive"
	"github.com/steadycast/steadycast/internal/archive/s3test"
	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/camera/ingest"
	"github.com/steadycast/steadycast/internal/camera/source"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/server"
	"github.com/steadycast/steadycast/lab/footage"
	"github.com/steadycast/steadycast/lab/link"
	"github.com/steadycast/steadycast/lab/scenario"
)

var (
	uplink = flag.String("uplink", "rate 8mbit burst 3000 latency 1s", "the kernel's token bucket")
	later  = flag.String("later", "", "what that becomes halfway")
	way    = flag.String("way", "delay: 20ms", "the rest of the video's way")
	layer  = flag.Int("layer", 2, "the highest that fits")
	blind  = flag.Bool("blind", false, "upload with no regard for the video, to see that the test can fail")
	lasts  = flag.Duration("for", 20*second, "how long to upload")
)

func kernel(t *testing.T, script string) {
	if out, err := exec.Command("sh", "-ec", script).CombinedOutput(); err != nil {
		testkit.Unjudged(t, fmt.Sprintf("this kernel cannot %s: %s", script, out))
	}
}

// padded fills each unit out to that size.
func padded(units []ingest.Unit, size int) []ingest.Unit {
	units = slices.Clone(units)
	for i, u := range units {
		units[i].Data = slices.Concat(u.Data, []byte(startCode+"\x0c"), bytes.Repeat([]byte{0xff}, max(0, size-len(u.Data))), []byte{0x80})
	}
	return units
}

func TestAFullDiskIsClearedOnlyOfWhatTheStoreHas(t *testing.T) {
	if t.Parallel(); !testkit.Isolated(t) {
		return
	}
	dir := t.TempDir()
	kernel(t, "ip link set lo up; mount -t tmpfs -o size=1m tmpfs "+dir)
	defer kernel(t, "umount -l "+dir)
	s3 := s3test.Start(t)
	s3.Kill()
	a := testkit.Must(Start(Config{Dir: dir, Camera: name, Basis: client.Arrival, Store: testkit.Must(archive.OpenS3(s3.URL)), Log: slog.New(slog.NewTextHandler(t.Output(), nil))}))
	for i, u := range padded(plain().units, 3000) { // twice what fits
		u.Arrived = a.began.Add(time.Duration(i) * frame)
		a.Unit(source.ID{Connection: 1 + i/50}, u)
	}
	eventually(t, "the disk is full", func() bool { free, _ := space(dir); return free == 0 && a.uploader.failing.Load() })
	time.Sleep(second)
	if all, _ := a.disk.lists(); all[0].Number != 1 {
		t.Errorf("with the store away, the oldest piece is number %d", all[0].Number)
	}
	s3.Restart()
	eventually(t, "all is written", func() bool { a.mu.Lock(); defer a.mu.Unlock(); return a.queued == 0 })
	if err := a.Close(); err != nil {
		t.Error(err)
	}
	_, file, err := cut(t, testkit.Must(archive.OpenStore(s3.URL)), archive.Request{Camera: name, From: a.began.Add(-second), To: a.began.Add(time.Minute)})
	if err != nil {
		t.Fatal(err)
	}
	if got, _ := play(file); !slices.Equal(got, plain().pictures) {
		t.Errorf("the store has %d pictures, which are not those that were sent", len(got))
	}
}

// seen is a viewer's account.
type seen struct {
	layers      [media.MaxLayers]int
	gap, oldest time.Duration
	stalled     time.Duration // the longest that this process did not run
}

// The camera's way to the relay and to the store is one queue in the kernel. Its viewer is beyond that.
func TestABacklogIsUploadedInTheRoomThatTheLivePictureLeaves(t *testing.T) {
	if !testkit.Isolated(t) {
		return
	}
	// The queue is on the way in, as a modem's is. In one on the way out, Linux would keep TCP short by itself.
	kernel(t, `ip link set lo up mtu 1500 gso_max_segs 1
		ip route replace local 127.0.0.1 dev lo table local congctl reno
		ip link add name modem up type ifb
		tc qdisc add dev lo ingress
		tc qdisc add dev modem root tbf `+*uplink)
	r, s3 := newRig(t), s3test.Start(t)
	r.send(padded(looped(20*int(lasts.Seconds())), 2500), nil)
	r.stop()
	relay := testkit.Must(server.Start(server.Config{Open: true, Log: testkit.Logger(t)}))
	defer relay.Close()
	for _, address := range []string{s3.Address, fmt.Sprint(relay.Addrs().UDP)} {
		kernel(t, fmt.Sprintf("tc filter add dev lo parent ffff: protocol ip u32 match ip dport %d 0xffff action mirred egress redirect dev modem", netip.MustParseAddrPort(address).Port()))
	}
	relays, network := []string{string(relay.Addrs().URL)}, testkit.Must(link.NewNetwork())
	defer network.Close()
	spec := testkit.Must(scenario.ParseLink("-way", []byte("{capacity: 1Gbps, "+*way+"}"), 1))
	film := footage.Pipeline().Camera(0)
	publisher := testkit.Must(client.Publish(client.PublishConfig{
		Relays: relays, Camera: name, Codec: client.VP8, Layers: media.MaxLayers,
		Network:           client.Network{HTTP: &link.Gateway{Path: network.NewPath(link.NewLink(spec.Spec, time.Now(), 1))}},
		OnKeyframeRequest: func(l int) { film.RequestKeyframe(media.Layer(l)) },
	}))
	defer publisher.Close()
	var mu sync.Mutex
	var s seen
	var last time.Time
	go func() {
		for tick, before := time.Tick(footage.FrameInterval), time.Now(); t.Context().Err() == nil; <-tick {
			mu.Lock()
			s.stalled, before = max(s.stalled, time.Since(before)), time.Now()
			mu.Unlock()
			for l, f := range film.Next() {
				publisher.Write(client.Frame{Layer: l, Keyframe: f.Keyframe, Captured: before, Data: f.Data})
			}
		}
	}()
	defer testkit.Must(client.Watch(client.WatchConfig{Relays: relays, Camera: name, Carrier: client.WebSocket, OnFrame: func(f client.Frame) {
		mu.Lock()
		defer mu.Unlock()
		s.layers[f.Layer]++
		s.gap, s.oldest, last = max(s.gap, time.Since(last)), max(s.oldest, time.Since(f.Captured)), time.Now()
	}})).Close()
	take := func() (was seen) {
		mu.Lock()
		defer mu.Unlock()
		was, s = s, seen{}
		was.gap = max(was.gap, time.Since(last))
		return was
	}
	eventually(t, "the viewer has the best layer", func() bool { return take().layers[*layer] > 0 })

	r.Store, r.Publisher = testkit.Must(archive.OpenS3(s3.URL)), func() *client.Publisher { return publisher }
	if *blind {
		r.Publisher = nil
	}
	a := testkit.Must(Start(r.Config))
	defer a.stop()
	if time.Sleep(*lasts / 2); *later != "" {
		kernel(t, "tc qdisc change dev modem root tbf "+*later)
	}
	time.Sleep(*lasts / 2)
	during, stored := take(), int64(0)
	all, _ := a.disk.lists()
	sent := slices.DeleteFunc(slices.Clone(all), func(p *kept) bool { return !a.disk.isSent(p) })
	for _, p := range sent {
		stored += p.Size
	}
	t.Logf("stored %.0f kbps; frames by layer %v, longest gap %v, oldest %v, longest stall %v",
		float64(stored)*8/1000/lasts.Seconds(), during.layers, during.gap.Round(ms), during.oldest.Round(ms), during.stalled.Round(ms))
	frames := int(*lasts / footage.FrameInterval)
	if during.layers[*layer] >= frames*99/100 && during.gap <= 200*ms && len(sent) > 0 {
		return
	}
	if during.stalled > 100*ms {
		testkit.Unjudged(t, "the host held this process up")
	}
	t.Errorf("want %d frames of layer %d with no freeze, and a piece stored", frames, *layer)
}

func TestADiskThatAnotherProgramFillsIsStillWritten(t *testing.T) {
	if t.Parallel(); !testkit.Isolated(t) {
		return
	}
	r, dir := newRig(t), t.TempDir()
	kernel(t, "mount -t tmpfs -o size=64m tmpfs "+dir)
	defer kernel(t, "umount -l "+dir)
	r.start(dir)
	r.send(plain().units, func(i int, _ *unit) bool {
		if i == 100 && !isFull(os.WriteFile(dir+"/filler", make([]byte, 64<<20), 0o600)) {
			t.Fatal("the disk has not filled")
		}
		return true
	})
	r.close()
	r.wantClip(between(0, 29*second), plain().pictures[:726])
}

func TestACameraWithNoFolderYetIsGivenTheReserveOfAFullDisk(t *testing.T) {
	t.Parallel()
	d := newDisk(Config{Dir: t.TempDir(), Camera: name, Log: slog.New(slog.DiscardHandler)})
	os.WriteFile(d.reservePath(), make([]byte, reserveStep), 0o600)
	d.sync = func(*os.File) error {
		if has, _ := d.reserve(0); has > 0 {
			return syscall.ENOSPC
		}
		return nil
	}
	defer d.close()
	if err := d.claim(); err != nil {
		t.Error(err)
	}
}

func TestAFullDiskIsClearedSoonAfterKeysThatWereRefusedAreTakenAgain(t *testing.T) {
	if t.Parallel(); !testkit.Isolated(t) {
		return
	}
	dir := t.TempDir()
	kernel(t, "mount -t tmpfs -o size=8m tmpfs "+dir)
	defer kernel(t, "umount -l "+dir)
	plain()
	synctest.Test(t, func(t *testing.T) {
		r, store := newRig(t), newMemory()
		r.start(dir)
		r.flight()
		u := r.uploaderTo(store)
		r.work(u, 5*second)
		os.WriteFile(dir+"/filler", make([]byte, 8<<20), 0o600)
		for _, step := range []struct {
			answer error
			left   int
		}{{fs.ErrPermission, 3}, {nil, 0}} {
			store.fault = func(string, archive.Piece) error { return step.answer }
			if r.work(u, 20*second); len(r.piecesIn(os.DirFS(r.path("")))) != step.left {
				t.Fatalf("with the answer %v, %d pieces should be left", step.answer, step.left)
			}
		}
	})
}

func TestRecoveryOnADiskWithNoRoomForAFolderWaitsOnlyForTheStore(t *testing.T) {
	if t.Parallel(); !testkit.Isolated(t) {
		return
	}
	r, dir := newRig(t), t.TempDir()
	kernel(t, "mount -t tmpfs -o size=8m,nr_inodes=64 tmpfs "+dir)
	defer kernel(t, "umount -l "+dir)
	r.start(dir)
	for range 14 {
		r.send(plain().units[:25], nil)
	}
	r.pass(20 * second)
	r.send(plain().units[:100], nil) // which a crash leaves open, in an hour that has no folder
	r.close()
	os.Remove(dir + "/.reserve")
	for n := 0; os.WriteFile(fmt.Sprint(dir, "/filler", n), nil, 0o600) == nil; n++ {
	}
	r.start(dir)
	if len(r.stranded) == 0 {
		t.Fatal("there was room")
	}
	store := newMemory()
	for u, n := r.uploaderTo(store), 0; n < 60; n++ {
		r.rescueAt = time.Time{} // as each minute
		r.rescueStranded()
		r.takeStock()
		testkit.Must(u.step(t.Context()))
	}
	if listed := told(t, store, 21*second, 23*second); !strings.HasPrefix(listed, "h264 20-23") {
		t.Errorf("the store has %s", listed)
	}
}
