package telemetry

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/values"
	"github.com/steadycast/steadycast/lab/testcard"
)

const ms = time.Millisecond

var noon = time.Date(2027, 1, 8, 12, 0, 0, 0, time.UTC)

func packet(items string) []byte {
	return testcard.KLV(string(testkit.Must(hex.DecodeString(strings.ReplaceAll(items, " ", "")))))
}

const everyItem = "0208000459f4a6aa4aa8 03033c6222 050271c2 0602fd3d 070208b8 0d045595b66d 0e045b5360c4 0f02c221 1002cd9c 1204724a0a20 " +
	"130487f84b86 150403830926 1704f101a229 180414bc082b 190234f3 4b02c221 810d0100"

func TestKLVIsReadInItsUnits(t *testing.T) {
	damaged := packet("050271c2")
	damaged[len(damaged)-5]++
	for _, tc := range []struct {
		rule string
		klv  []byte
		want string
	}{
		{"every item, and a tag of two bytes", packet(everyItem), `{"latitude":60.176823,"longitude":128.426759,"altitude_m":14190.7,"ellipsoid_height_m":14190.7,` +
			`"heading_deg":160,"pitch_deg":-0.4,"roll_deg":3.4,"pan_deg":160.7,"tilt_deg":-168.8,"fov_deg":144.6,"range_m":68591,` +
			`"centre_latitude":-10.5423886,"centre_longitude":29.1578901,"centre_altitude_m":3216,"time":"2008-10-24T00:13:29.913Z","mission":"<b\""}`},
		{"an error, an unknown and a wrong length are no position", packet("0d0480000000 0e00 0f01ff 0502ffff"), `{"heading_deg":360}`},
		{"nothing rounds to minus zero", packet("0602ffff"), `{"pitch_deg":0}`},
		{"another set may come first", append([]byte(datalinkKey[:15]+"\x07\x01x"), packet("05020000")...), `{"heading_deg":0}`},
		{"a wrong checksum", damaged, ""},
		{"a packet that is cut short", packet(everyItem)[:60], ""},
	} {
		var l Log
		if tc.want != "" {
			l.KLV(noon.Add(-2*time.Second), -2*time.Second, timed(0, "05020000"))
		}
		if l.KLV(noon, 0, tc.klv); l.At(0, noon).JSON != tc.want {
			t.Errorf("%s: got %s", tc.rule, l.At(0, noon).JSON)
		}
	}
}

func FuzzAnyKLVIsFitToSend(f *testing.F) {
	f.Add(testkit.Must(hex.DecodeString(strings.ReplaceAll(everyItem, " ", "") + "037f" + strings.Repeat("22", 127))))
	f.Fuzz(func(t *testing.T, items []byte) {
		var d datalink
		d.take(noon, items)
		d.take(noon, testcard.KLV(string(items)))
		object, _ := d.json(noon)
		if _, err := values.Compact([]byte(object), media.MaxTelemetry-mostPosted-len(d.known)*len("klv_")); err != nil {
			t.Error(err)
		}
	})
}

func TestAPictureGetsTheNewestReadingThatIsNoLater(t *testing.T) {
	const north, south, reel = `{"heading_deg":0}`, `{"heading_deg":180}`, `{"distance_m":38.6}`
	var l Log
	l.KLV(noon, time.Second, packet("05020000 0602ffff"))
	l.KLV(noon.Add(2020*ms), 3*time.Second, packet("05020000"))
	l.KLV(noon.Add(3020*ms), 4*time.Second, packet("05028000"))
	l.Post(noon.Add(4*time.Second), reel)
	l.Date(time.Second, noon.Add(-time.Second)) // behind a radio
	for _, tc := range []struct {
		rule                string
		stamp, arrived, age time.Duration
		want                string
	}{
		{"none before the first", 960 * ms, -40 * ms, 0, ""},
		{"its own, which came after it, less what was not repeated", 3000 * ms, 2000 * ms, 0, north},
		{"not the next picture's", 3960 * ms, 3100 * ms, 960 * ms, north},
		{"not what was posted while it crossed the radio", 5500 * ms, 4500 * ms, 1500 * ms, south},
		{"both, as old as the older", 6100 * ms, 5100 * ms, 2100 * ms, `{"heading_deg":180,"distance_m":38.6}`},
		{"only the one that is not stale", 7000 * ms, 6000 * ms, 1000 * ms, reel},
		{"by arrival, if the video is on another clock", time.Hour, 3500 * ms, 480 * ms, south},
	} {
		byArrival := strings.Contains(tc.want, "distance_m") || tc.stamp == time.Hour
		if got := l.At(tc.stamp, noon.Add(tc.arrived)); got != (media.Telemetry{JSON: tc.want, Age: tc.age, ByArrival: byArrival}) {
			t.Errorf("%s: got %+v", tc.rule, got)
		}
	}
}

func TestAPacketThatIsRepeatedWithItsOldTimeGoesStale(t *testing.T) {
	for items, stale := range map[string]bool{everyItem: true, "050271c2": false} {
		var l Log
		l.KLV(noon.Add(-ms), -ms, timed(0, "05020000"))
		for at := time.Duration(0); at <= 3*time.Second; at += 100 * ms {
			l.KLV(noon.Add(at), at, packet(items))
		}
		if got := l.At(3*time.Second, noon.Add(3*time.Second)); got.JSON == "" || got.Stale() != stale {
			t.Errorf("it has %+v", got)
		}
	}
}

func timed(at time.Duration, items string) []byte {
	return packet(fmt.Sprintf("0208%016x%s", noon.Add(at).UnixMicro(), items))
}

func TestPacketsThatAreRepeatedInTurnGoStale(t *testing.T) {
	const position, north, south = "0d045595b66d", "05020000", "05028000"
	for _, tc := range []struct {
		rule  string
		units [][]byte
		stale bool
	}{
		{"two in a unit", [][]byte{append(timed(0, position), timed(33*ms, north)...)}, true},
		{"three of one value, each alone", [][]byte{timed(0, north), timed(33*ms, south), timed(66*ms, north)}, true},
		{"a live value, under a time that stands still", [][]byte{timed(0, north), timed(0, south)}, false},
		{"a recording that loops", [][]byte{timed(0, north), timed(time.Second, south), timed(2*time.Second, north), timed(3*time.Second, south)}, false},
	} {
		var camera Log
		l := camera.Connection()
		l.KLV(noon.Add(-ms), -ms, timed(-100*ms, position+north))
		for n := range 31 {
			at := time.Duration(n) * 100 * ms
			l.KLV(noon.Add(at), at, tc.units[n%len(tc.units)])
		}
		end := noon.Add(3 * time.Second)
		if got := l.At(3*time.Second, end); got.JSON == "" || got.Stale() != tc.stale {
			t.Errorf("%s: it has %+v", tc.rule, got)
		}
		l = camera.Connection()
		if l.KLV(end, 0, tc.units[0]); tc.stale && l.At(0, end).JSON != "" {
			t.Errorf("%s: it is new to the next connection", tc.rule)
		}
	}
}

func TestAPositionThatIsRepeatedBesideALivePacketIsDropped(t *testing.T) {
	const mission = "030141"
	var l Log
	for at := time.Duration(0); at <= 3*time.Second; at += 100 * ms {
		l.KLV(noon.Add(at), at, append(timed(0, mission+"0d045595b66d"), timed(at+33*ms, mission+"05020000")...))
	}
	if got := l.At(3*time.Second, noon.Add(3*time.Second)); got != (media.Telemetry{JSON: `{"heading_deg":0,"time":"2027-01-08T12:00:03.033Z","mission":"A"}`}) {
		t.Errorf("it has %+v", got)
	}
}

func TestAConnectionsFirstPositionIsNotGivenUntilItsSenderMovesOn(t *testing.T) {
	const position, mission, north = "0d045595b66d", "030141", "05020000"
	for _, tc := range []struct {
		rule  string
		unit  func(at time.Duration) []byte
		given bool
	}{
		{"a drone that hovers", func(at time.Duration) []byte { return timed(at, position) }, true},
		{"an old packet that is repeated", func(time.Duration) []byte { return timed(0, position) }, false},
		{"two that are", func(time.Duration) []byte { return append(timed(0, mission+north), timed(33*ms, mission+position)...) }, false},
		{"one beside a live packet", func(at time.Duration) []byte { return append(timed(at, north), timed(-time.Minute, position)...) }, false},
	} {
		l := new(Log).Connection()
		for at := time.Duration(0); at < time.Second; at += 100 * ms {
			l.KLV(noon.Add(at), at, tc.unit(at))
			if got := l.At(at, noon.Add(at)); strings.Contains(got.JSON, "latitude") != (tc.given && at > 0) {
				t.Fatalf("%s: after %v it has %+v", tc.rule, at, got)
			}
		}
	}
}

func TestAPostedNameHidesNoValueOfKLV(t *testing.T) {
	var l Log
	l.KLV(noon, 0, packet("05020000 0602ffff"))
	l.Post(noon, `{"heading_deg":77}`)
	if got := l.At(0, noon).JSON; got != `{"klv_heading_deg":0,"pitch_deg":0,"heading_deg":77}` {
		t.Error("it has", got)
	}
}

func TestAValueFromAnEarlierPacketSetsTheAge(t *testing.T) {
	var l Log
	l.KLV(noon, 0, packet("0d045595b66d"))
	l.KLV(noon.Add(time.Second), time.Second, packet("05020000"))
	if got := l.At(1040*ms, noon.Add(1040*ms)); got != (media.Telemetry{JSON: `{"latitude":60.176823,"heading_deg":0}`, Age: 1040 * ms}) {
		t.Errorf("it has %+v", got)
	}
}

func TestABadPostIsToldWhyAndChangesNothing(t *testing.T) {
	const good = `{"distance_m":38.60,"joint":"007 <b>Zoë"}`
	var l Log
	url := "http://" + testkit.Must(l.Listen(t.Context(), "http://127.0.0.1:0/secret", false)).String()
	for _, tc := range []struct {
		path, body, origin string
		status             int
		says               string
	}{
		{"/secret", "\ufeff{\r\n" + good[1:], "", 204, ""},
		{"/guess", `{}`, "", 404, "path"},
		{"/secret", `{}`, "https://example.com", 403, "origin"},
		{"/secret", `{"a": 1,}`, "", 400, "not JSON"},
		{"/secret", `null`, "", 400, "no object"},
		{"/secret", `{"at": [1, 2]}`, "", 400, `"at" is no number`},
		{"/secret", `{"at": [1], "at": 1}`, "", 400, `"at" is no number`},
		{"/secret", `{"id": 9007199254740993}`, "", 400, "as a string"},
		{"/secret", "{\"a\": \"Zo\xeb\"}", "", 400, "UTF-8"},
		{"/secret", `{"a": "` + strings.Repeat("x", 600) + `"}`, "", 400, "may have 512"},
		{"/secret", strings.Repeat(" ", 2*mostBody), "", 400, "too large"},
	} {
		request := testkit.Must(http.NewRequest(http.MethodPost, url+tc.path, strings.NewReader(tc.body)))
		request.Header.Set("Origin", tc.origin)
		answer := testkit.Must(http.DefaultClient.Do(request))
		said := testkit.Must(io.ReadAll(answer.Body))
		if answer.Body.Close(); answer.StatusCode != tc.status || !bytes.Contains(said, []byte(tc.says)) || l.At(0, time.Now()).JSON != good {
			t.Errorf("%.40q got %d %s, and left %+v", tc.body, answer.StatusCode, said, l.At(0, time.Now()))
		}
	}
}

func TestStrangersCanPostOnlyByTheOperatorsLeave(t *testing.T) {
	for address, want := range map[string]string{"http://:0/short": "a secret of 16", "127.0.0.1:0": "give a URL"} {
		if _, err := new(Log).Listen(t.Context(), address, false); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s gave %v", address, err)
		}
	}
}

func TestATimeIsCorrectedAsItsSenderSays(t *testing.T) {
	const noon = "0208" + "0000000a0eebb000"
	d := datalink{movedOn: new(int64)}
	for _, tc := range [][2]string{{"", "12:00:00.000"}, {"810801e3", "11:59:31.000"}, {"", "11:59:31.000"}, {"81090307a120", "11:59:31.500"}} {
		d.take(time.Time{}, packet(noon+tc[0]))
		if got, _ := d.json(time.Time{}); got != `{"time":"1970-01-01T`+tc[1]+`Z"}` {
			t.Errorf("with %q it is %s", tc[0], got)
		}
	}
}

func TestAStandingPositionIsKeptThoughItSharesATagWithThePacketBefore(t *testing.T) {
	const mission = "030141"
	var l Log
	for at := time.Duration(0); at <= 3*time.Second; at += 100 * ms {
		l.KLV(noon.Add(at), at, append(timed(at, mission+"05020000"), timed(at, mission+"0d045595b66d")...))
	}
	if got := l.At(3*time.Second, noon.Add(3*time.Second)); !strings.Contains(got.JSON, `"latitude"`) || got != (media.Telemetry{JSON: got.JSON}) {
		t.Errorf("it has %+v", got)
	}
}

func TestAPostedNameWithKLVsPrefixHidesNoValueEither(t *testing.T) {
	var l Log
	l.KLV(noon, 0, packet("05020000"))
	l.Post(noon, `{"heading_deg":77,"klv_heading_deg":78}`)
	if got := l.At(0, noon).JSON; got != `{"klv_klv_heading_deg":0,"heading_deg":77,"klv_heading_deg":78}` {
		t.Error("it has", got)
	}
}
