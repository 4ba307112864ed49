package archive

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/abema/go-mp4"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

// located has telemetry in its first format, in three fragments. It must never be made anew.
const located = Dir("testdata/telemetry-1")

func TestTheFirstFormatOfTelemetryIsStillRead(t *testing.T) {
	plan := testkit.Must(PlanClip(t.Context(), located, Request{Camera: name, From: dusk, To: dusk.Add(time.Minute)}))
	clip := testkit.Must(plan.Cut(t.Context(), located))
	const want = `[{"from_ms":80,"measured":"2027-01-08T23:59:45.080Z","stale":false,"values":{"distance_m":38.60,"joint":"007 \u003cb\u003eZoë"}},` +
		`{"from_ms":600,"measured":"2027-01-08T23:59:43.200Z","stale":false,"values":{"distance_m":39}},` +
		`{"from_ms":720,"measured":"2027-01-08T23:59:43.200Z","stale":true,"values":{"distance_m":39}},` +
		`{"from_ms":880,"stale":false,"values":null}]`
	if got := string(testkit.Must(json.Marshal(Readings(clip)))); got != want || clip.SHA256 != "ac90e200c840854f371a8e6c6f33932f4c465954c932309fd844ba5a54e7b53a" {
		t.Errorf("its clip has the checksum %s, and the readings %s", clip.SHA256, got)
	}
}

func TestAMatchByArrivalIsKeptAndSaidInAClip(t *testing.T) {
	frames := []Frame{{Telemetry: media.Telemetry{JSON: `{"a":1}`}}, {At: time.Millisecond, Telemetry: media.Telemetry{JSON: `{"a":1}`, ByArrival: true}}}
	read := []Frame{{}, {At: time.Millisecond}}
	read = annotate(append(box(mp4.BoxTypeMoof(), nil), telemetryBox(frames)...), [][]Frame{read})
	if got := readingsOf(read, dusk); len(got) != 2 || got[0].ByArrival || !got[1].ByArrival {
		t.Errorf("its readings are %+v", got)
	}
}
