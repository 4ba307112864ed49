package main

import (
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"regexp"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/camera/cameratest"
)

// helperGateway only transcodes. Other gateways reach it by a way that can be cut.
type helperGateway struct {
	*gatewayProcess
	listen, admin, way string
	cut                sync.RWMutex
}

func (a *airfield) newHelper() *helperGateway {
	way := testkit.Must(net.Listen("tcp", "127.0.0.1:0"))
	a.Cleanup(func() { way.Close() })
	h := &helperGateway{listen: cameratest.FreeAddress(), admin: cameratest.FreeAddress(), way: way.Addr().String()}
	go func() {
		for near, err := way.Accept(); err == nil; near, err = way.Accept() {
			if far, err := net.Dial("tcp", h.listen); err != nil {
				near.Close()
			} else {
				go h.carry(near, far)
				go h.carry(far, near)
			}
		}
	}()
	return h
}

func (h *helperGateway) carry(from io.Reader, to io.WriteCloser) {
	defer to.Close()
	for buffer := make([]byte, 32<<10); ; {
		n, err := from.Read(buffer)
		h.cut.RLock()
		to.Write(buffer[:n])
		h.cut.RUnlock()
		if err != nil {
			return
		}
	}
}

func (a *airfield) startHelper(h *helperGateway, flags string) {
	h.gatewayProcess = a.launch(a.site, fmt.Sprintf("steadycast gateway --rtmp= --srt= --cores 64 --transcode-listen %s --admin %s %s", h.listen, h.admin, flags))
	a.until("a helper listens", h.said("waiting for pilots"))
}

// metric returns a gateway's, as it is written.
func (a *airfield) metric(admin, name string) string {
	_, text := a.ask("GET", "http://"+admin+"/metrics", "", "")
	found := regexp.MustCompile(`(?m)^steadycast_gateway_` + regexp.QuoteMeta(name) + ` (.*)`).FindStringSubmatch(text)
	return append(found, "", "")[1]
}

// episode is the time of one fault, in which a viewer may miss so many pictures in a row.
type episode struct {
	name     string
	from, to time.Time
	missing  int
}

func TestGatewaysThatOnlyTranscodeComeGoAndFailWithNoWrongPictureOrAgeAndNoLostRecordedFrame(t *testing.T) {
	if ranCommand() {
		return
	}
	a, random := newAirfield(t), rand.New(rand.NewPCG(*faultSeed, 575))
	helpers := []*helperGateway{a.newHelper(), a.newHelper()}
	for _, h := range helpers {
		a.startHelper(h, "")
	}
	// It has room to read its pilots, and none for a decoder.
	holder := a.launch(a.site, "steadycast gateway "+strings.Replace(a.flags, "--cores 64", "--cores 0.1", 1)+" --transcode-peers "+helpers[0].way+","+helpers[1].way)
	a.until("it has found both helpers", func() bool { return a.metric(a.admin, "transcode_peers") == "2" })
	flights := []*flight{a.fly("rtmp"), a.fly("srt")}
	awaitPictures := func() {
		var watching sync.WaitGroup
		for _, f := range flights {
			watching.Go(f.awaitPictures)
		}
		watching.Wait()
	}
	left := func(h *helperGateway) func() bool {
		return func() bool {
			return strings.Count(h.log(), "camera has come") == strings.Count(h.log(), "camera has gone")
		}
	}
	// A planned move may leave out the picture at which the new transcoder takes over.
	const planned, sudden = 1, flightRate - 1
	type fault struct {
		name    string
		missing int
		do      func(*helperGateway)
	}
	faults := slices.Repeat([]fault{
		{"drains, and another is added", planned, func(h *helperGateway) {
			h.Process.Signal(syscall.SIGTERM)
			a.until("it has drained", h.hasEnded)
			a.startHelper(h, "")
		}},
		{"is upgraded", planned, func(h *helperGateway) {
			old := h.gatewayProcess
			a.startHelper(h, "--take-over")
			a.until("the old process has drained", old.hasEnded)
		}},
		{"is killed", sudden, func(h *helperGateway) { h.Process.Kill(); <-h.ended; a.startHelper(h, "") }},
		{"is paused", sudden, func(h *helperGateway) {
			h.Process.Signal(syscall.SIGSTOP)
			time.Sleep(time.Duration(1200+random.IntN(1000)) * time.Millisecond)
			h.Process.Signal(syscall.SIGCONT)
			a.until("it has let its cameras go", left(h))
		}},
		{"is cut off", sudden, func(h *helperGateway) {
			h.cut.Lock()
			time.Sleep(time.Duration(1200+random.IntN(1000)) * time.Millisecond)
			h.cut.Unlock()
			a.until("it has let its cameras go", left(h))
		}},
	}, *faultRounds)
	random.Shuffle(len(faults), func(i, j int) { faults[i], faults[j] = faults[j], faults[i] })
	var episodes []episode
	for _, fault := range faults {
		a.until("both cameras are away", func() bool { return a.metric(a.admin, "transcode_cameras_sent") == "2" })
		awaitPictures()
		n := random.IntN(len(helpers))
		if left(helpers[n])() {
			n = 1 - n
		}
		began := time.Now()
		t.Logf("%s: helper %d %s", began.Format(time.StampMilli), n, fault.name)
		fault.do(helpers[n])
		awaitPictures()
		episodes = append(episodes, episode{fault.name, began, time.Now(), fault.missing})
	}
	a.until("both cameras are away", func() bool { return a.metric(a.admin, "transcode_cameras_sent") == "2" })
	awaitPictures()
	flights[0].judgeStill()
	for _, f := range flights {
		f.land()
	}
	a.awaitUploads()
	for _, p := range []*gatewayProcess{holder, helpers[0].gatewayProcess, helpers[1].gatewayProcess} {
		p.Process.Signal(syscall.SIGTERM)
		a.until("it has ended", p.hasEnded)
	}
	a.judgeRecordings()
	for _, f := range flights {
		f.judgeHoles(episodes)
	}
}

// judgeHoles comes after the flight has landed, and does judgeShown's checks too.
func (f *flight) judgeHoles(episodes []episode) {
	numbers := f.judgeShown()
	for _, e := range episodes {
		most := 0
		for i := 1; i < len(numbers); i++ {
			if at := f.shown[i].at; at.After(e.from) && f.shown[i-1].at.Before(e.to) {
				most = max(most, numbers[i]-numbers[i-1]-1)
			}
		}
		f.Logf("as a helper %s, %s lacks %d pictures in a row", e.name, f.name, most)
		if most > e.missing {
			f.Errorf("that is more than %d", e.missing)
		}
	}
}

// judgeStill asks for one, which the pilot's gateway must prove to be the picture that a helper has decoded.
func (f *flight) judgeStill() {
	if status, text := f.ask("GET", f.relay+"/api/still/"+f.name, "", ""); status != 200 || !strings.HasPrefix(text, "\xff\xd8") {
		f.Errorf("a still of %s: %d %.100q", f.name, status, text)
	}
}
