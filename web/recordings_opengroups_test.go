package web_test

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/lab/browser"
)

const openGroups = "-preset veryfast -bf 3 -b_strategy 0 -x264-params open-gop=1"

func (f flight) mustShow(t *testing.T, frame int) {
	t.Setenv("STEADYCAST_STORE", f.dir)
	b := openAfter(t, seeRecording, f.link(startRelay(t), frame))
	b.await(`settled() || /cannot play/.test($('#cause').textContent)`)
	if !eval[bool](b, `Boolean(settled())`) {
		t.Errorf("it says: %s", eval[string](b, `$('#cause').textContent`))
	}
}

func TestChromiumShowsARecordingOfOpenGroups(t *testing.T) {
	recordX264(t, openGroups+":b-pyramid=none").mustShow(t, 50)
}

func TestChromiumShowsARecordingOfOpenGroupsWhoseBFramesAreReferences(t *testing.T) {
	if testkit.KnownBug(t, `it says: This browser cannot play this video. Download a clip`) {
		return
	}
	recordX264(t, openGroups).mustShow(t, 50)
}

func TestFirefoxShowsEachFrameOfOpenGroupsInItsTrueShape(t *testing.T) {
	if err := browser.Installed("firefox"); err != nil {
		t.Skip(err)
	}
	f := recordX264(t, openGroups+" -vf setsar=2")
	firefox, err := browser.Launch(t.Context(), browser.Options{Brand: "firefox"})
	must(t, err)
	defer firefox.Close()
	must(t, firefox.Go(f.link(startRelay(t), 46)))
	var seen struct {
		When, PNG string
		Width     int
	}
	for n := 46; n < 130; n++ {
		last := seen
		testkit.Poll{Every: 10 * time.Millisecond, Patience: patience}.Until(t, "the next frame is shown", func() bool {
			value, _ := firefox.Eval(t.Context(), `((c) => JSON.stringify({ when: document.querySelector('#when').textContent, png: c.toDataURL(), width: c.width }))(document.querySelector('.shown'))`)
			text, _ := value.(string)
			return json.Unmarshal([]byte(text), &seen) == nil && seen.When != last.When
		})
		if seen.PNG == last.PNG {
			t.Errorf("frame %d is the one before it", n)
		}
		must(t, firefox.Run(`document.querySelector('[data-key=arrowright]').click()`))
	}
	if seen.Width != 640 {
		t.Errorf("it is %d wide", seen.Width)
	}
}
