package sim

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/clients/wall"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/lab/scenario"
)

// page is a story of one wall: viewers who share a link, each with a camera of its own. The first is the large one.
type page struct {
	*story
	wall.Wall
	pictures []*wall.Picture
	paused   time.Duration // summed over its pictures
}

// openWall takes the wall's link, and the link of the large picture's camera.
func openWall(t *testing.T, seed uint64, size int, link, firstUplink string, fits media.Layer) *page {
	var cameras, viewers strings.Builder
	for i := range size {
		fmt.Fprintf(&cameras, "  - {name: cam%d, path: [%s]}\n", i, []string{"first", "up"}[min(i, 1)])
		fmt.Fprintf(&viewers, "  - {name: tile%d, path: [van], watch: {cameras: cam%d}, join: {at: 0s, over: 1s}}\n", i, i)
	}
	text := fmt.Sprintf("duration: 10m\nrelays: 3\nlinks:\n  up: {capacity: 50Mbps, delay: 20ms}\n  first: {delay: 20ms, %s}\n  van: {shared: true, delay: 25ms, %s}\ncameras:\n%sviewers:\n%s",
		firstUplink, link, &cameras, &viewers)
	plan, err := scenario.Parse("wall.yaml", []byte(text), scenario.Options{Seed: &seed, Traces: os.Getenv("STEADYCAST_TRACES")})
	if err != nil {
		t.Fatal(err)
	}
	for i := range plan.Viewers {
		plan.Viewers[i].Clock = plan.Viewers[0].Clock // they are in one browser
	}
	p := &page{story: stage(plan)}
	for i := range size {
		p.filmAs(i, i)
		p.pictures = append(p.pictures, &wall.Picture{Viewer: p.clients.viewers[i]})
		p.Place(p.hostOf(i).now(), p.pictures[i], i == 0, fits)
	}
	return p
}

func (p *page) hostOf(picture int) *host { return p.hosts[len(p.scenario.Cameras)+picture] }

// watch runs it as a page would.
func (p *page) watch(end time.Duration) {
	for p.world.Now() < end {
		p.until(p.world.Now() + wall.Tick)
		p.Advance(p.hostOf(0).now())
		p.paused += time.Duration(len(p.pictures)-p.playing()) * wall.Tick
		for i, picture := range p.pictures {
			picture.Viewer.Limit(picture.Highest())
			p.hostOf(i).touch()
		}
	}
}

func (p *page) playing() (n int) {
	for _, picture := range p.pictures {
		if !picture.Paused() {
			n++
		}
	}
	return n
}

// smallDark returns the mean of dark over the small pictures.
func (p *page) smallDark(from time.Duration) (mean float64) {
	for i := 1; i < len(p.pictures); i++ {
		mean += p.dark(i, from) / float64(len(p.pictures)-1)
	}
	return mean
}

func (p *page) layer(picture int) int { return p.shown[picture][len(p.shown[picture])-1].of.Layer }

const ample = "capacity: 50Mbps"

func onWalls(t *testing.T, test func(t *testing.T, seed uint64)) {
	if testing.Short() {
		t.Skip("whole scenarios take minutes")
	}
	t.Parallel()
	for seed := uint64(1); seed <= 2; seed++ {
		test(t, seed)
	}
}

func TestAWallPausesNothingOnALinkThatHasRoom(t *testing.T) {
	onWalls(t, func(t *testing.T, seed uint64) {
		for name, uplink := range map[string]string{
			"is well":   ample,
			"drops out": ample + ", outages: [{at: 8s, for: 600ms}, {at: 12s, for: 4s}]",
			"is slowed": "capacity: 6Mbps, steps: [{at: 8s, capacity: 250kbps}]",
		} {
			p := openWall(t, seed, 9, "capacity: 40Mbps", uplink, media.Base)
			if p.watch(20 * time.Second); p.paused > 0 {
				t.Errorf("seed %d: the large picture's camera %s, and small pictures were paused for %v", seed, name, p.paused)
			}
		}
	})
}

func TestAWallsSmallPicturesGiveWayAtOnceAndKeepTheirSessions(t *testing.T) {
	onWalls(t, func(t *testing.T, seed uint64) {
		p := openWall(t, seed, 9, "capacity: 4Mbps, steps: [{at: 10s, capacity: 1Mbps}, {at: 40s, capacity: 4Mbps}]", ample, media.Base)
		p.watch(10 * time.Second)
		last := p.pictures[8].Viewer
		session := last.Stats().Session
		if p.watch(10600 * time.Millisecond); p.playing() > 3 {
			t.Errorf("seed %d: 0.6 s after the link fell to three base layers, %d play", seed, p.playing())
		}
		if p.watch(40 * time.Second); p.dark(0, 12*time.Second) > 0.03 {
			t.Errorf("seed %d: the large picture was dark for %.1f%% of the time", seed, 100*p.dark(0, 12*time.Second))
		}
		if p.watch(70 * time.Second); p.smallDark(65*time.Second) > 0 || last.Stats().Session != session {
			t.Errorf("seed %d: 30 s after the link came back, %d play; the last one has session %d, and had %d", seed, p.playing(), last.Stats().Session, session)
		}
	})
}

func TestAWallsNewLargePictureHasTheOldOnesLayerWithinASecond(t *testing.T) {
	onWalls(t, func(t *testing.T, seed uint64) {
		for _, link := range []string{"capacity: 3Mbps", "capacity: 6Mbps", "capacity: 40Mbps"} {
			p := openWall(t, seed, 4, link, ample, media.Base)
			for old, at := 0, 20*time.Second; old < 3; old, at = old+1, at+7*time.Second {
				p.watch(at)
				want := p.layer(old)
				p.Place(p.hostOf(0).now(), p.pictures[old], false, media.Base)
				p.Place(p.hostOf(0).now(), p.pictures[old+1], true, media.Base)
				if p.watch(at + time.Second); p.layer(old+1) < want || want == 0 {
					t.Errorf("seed %d, %s: 1 s after swap %d it has layer %d, and the old one had %d", seed, link, old+1, p.layer(old+1), want)
				}
			}
		}
	})
}

func TestAWallsSmallPicturesTakeTheLayerThatFitsOnlyIfTheLargeOneHasItsBest(t *testing.T) {
	onWalls(t, func(t *testing.T, seed uint64) {
		for link, want := range map[string][2]int{"capacity: 20Mbps": {2, 1}, "capacity: 3Mbps": {1, 0}} {
			p := openWall(t, seed, 4, link, ample, 1)
			if p.watch(25 * time.Second); [2]int{p.layer(0), p.layer(3)} != want {
				t.Errorf("seed %d, %s: the large picture has layer %d and a small one %d, want %v", seed, link, p.layer(0), p.layer(3), want)
			}
		}
	})
}

func TestTheLargePictureOfSixteenOnRecordedLTE(t *testing.T) {
	if os.Getenv("STEADYCAST_TRACES") == "" {
		t.Skip("it needs the traces; run make test-long")
	}
	const seeds = 12
	var large, small float64
	for seed := uint64(1); seed <= seeds; seed++ {
		p := openWall(t, seed, 16, "trace: ATT-LTE-driving.down, queue: {kind: droptail, size: 500ms}", ample, media.Base)
		p.watch(160 * time.Second)
		large, small = large+100*p.dark(0, 3*time.Second)/seeds, small+100*p.smallDark(3*time.Second)/seeds
	}
	if t.Logf("the large picture was dark for %.1f%% of the time, and the small ones for %.1f%%", large, small); large > 11 {
		t.Error("want 11% at most")
	}
}

func TestAWallsPausedPicturesLeaveARelayThatHasDied(t *testing.T) {
	onWalls(t, func(t *testing.T, seed uint64) {
		p := openWall(t, seed, 9, "capacity: 1Mbps, steps: [{at: 25s, capacity: 40Mbps}]", ample, media.Base)
		p.watch(15 * time.Second)
		last := p.pictures[8]
		dead := last.Viewer.Stats().Relay
		p.byAddress[dead].kill()
		if p.watch(20 * time.Second); !last.Paused() || last.Viewer.Stats().Relay == dead {
			t.Errorf("seed %d: 5 s after %s died, the last picture is at %s, and is paused: %v", seed, dead, last.Viewer.Stats().Relay, last.Paused())
		}
		if p.watch(55 * time.Second); p.smallDark(50*time.Second) > 0 {
			t.Errorf("seed %d: 25 s after the link had room, %d play", seed, p.playing())
		}
	})
}
