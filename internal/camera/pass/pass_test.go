package pass

import (
	"bytes"
	"cmp"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/camera/cameratest"
	"github.com/steadycast/steadycast/internal/camera/encode"
	"github.com/steadycast/steadycast/internal/camera/ingest"
)

const frameTime, startCode = cameratest.FrameTime, cameratest.StartCode

var top = encode.Ladder{}.Top()

// keyframeOf returns the first picture that x264 makes with those options.
func keyframeOf(t *testing.T, options string) ingest.Unit {
	file := cameratest.Generated(t, "flight.h264", "color=s=320x180 -frames:v 1 -c:v libx264 -preset veryfast -tune zerolatency "+options)
	return ingest.Unit{Codec: ingest.H264, Key: true, Data: testkit.Must(os.ReadFile(file))}
}

func TestOnlyWhatBrowsersShowLikeTheLayersBelowIsPassed(t *testing.T) {
	t.Parallel()
	const turned = "-bsf:v h264_metadata=display_orientation=insert:rotate="
	for options, want := range map[string]error{
		"":                                     nil,
		"-profile:v baseline":                  nil,
		"-s 1080x1920 -aspect 9:16":            nil,
		"-colorspace bt709":                    nil,
		"-pix_fmt yuv420p10le":                 errProfile,
		"-pix_fmt yuv422p":                     errProfile,
		"-pix_fmt gray":                        errProfile,
		"-flags +ildct":                        errProfile,
		"-s 2560x1440":                         errLarge,
		"-vf setsar=4/3":                       errAspect,
		"-color_range pc":                      errColours,
		"-colorspace bt2020nc":                 errColours,
		"-vf setparams=color_trc=arib-std-b67": errColours,
		turned + "90":                          errTurned,
		turned + "0:flip=horizontal":           errTurned,
		"-x264-params nal-hrd=cbr -b:v 1M -maxrate 1M -bufsize 1M": nil,
	} {
		if got := formatFault(keyframeOf(t, options), top); got != want {
			t.Errorf("%s: %v, want %v", options, got, want)
		}
	}
	late := keyframeOf(t, "")
	late.Data = append(late.Data, startCode+"\x06\x2f\x03\x10\x00\x09\x80"...)
	if got := formatFault(late, top); got != errTurned {
		t.Errorf("a mark after the slices: %v", got)
	}
	if got := formatFault(ingest.Unit{Codec: ingest.H265, Key: true}, top); got != errCodec {
		t.Errorf("H.265: %v", got)
	}
}

func TestViewersAreSentOnlySlicesAndParameterSets(t *testing.T) {
	u := keyframeOf(t, "-x264-params aud=1:nal-hrd=cbr -b:v 9M -maxrate 9M -bufsize 400k")
	var kinds []byte
	for _, unit := range bytes.Split(Frame(u), []byte("\x00"+startCode))[1:] {
		kinds = append(kinds, unit[0]&0x1f)
	}
	if kinds = slices.Compact(kinds); !bytes.Equal(kinds, []byte{7, 8, 5}) || !bytes.Contains(u.Data, []byte("x264")) {
		t.Errorf("it has units of the kinds %v", kinds)
	}
}

// spell is some seconds of a pilot's video. Its zero values stand for an ordinary drone's.
type spell struct {
	seconds  int
	rate     units.Bitrate
	group    int // pictures from one IDR to the next
	keyframe units.Bytes
	intra    bool // there is an intra picture halfway, which is no IDR
	Stream
}

// fly returns the verdict at the end of each spell, and how often passing began or ended.
func fly(j *Judge, idr ingest.Unit, spells ...spell) (verdicts []error, changes int) {
	var n int
	why := ErrUnmeasured
	for _, s := range spells {
		rate, group, keyframe := cmp.Or(s.rate, 4*units.Mbps), cmp.Or(s.group, 60), cmp.Or(s.keyframe, 120_000)
		for end := n + 30*s.seconds; n < end; n++ {
			u, size := idr, keyframe
			if n%group != 0 {
				u.Key, size = s.intra && n%group == group/2, (rate.In(time.Duration(group)*frameTime)-keyframe)/units.Bytes(group-1)
				u.Data = bytes.Replace(u.Data, []byte(startCode+"\x65"), []byte(startCode+"\x61"), 1)
			}
			u.Data, u.DTS = slices.Concat(u.Data, make([]byte, int(size)-len(u.Data))), time.Duration(n)*frameTime
			u.Arrived = time.Unix(1e9, 0).Add(u.DTS.Truncate(3 * time.Second)) // in bursts
			next := j.Add(u, s.Stream)
			if (next == nil) != (why == nil) {
				changes++
			}
			why = next
		}
		verdicts = append(verdicts, why)
	}
	return verdicts, changes
}

func TestAPilotIsPassedWhileItsRateAndKeyframesFit(t *testing.T) {
	idr := keyframeOf(t, "-threads 1")
	for _, tc := range []struct {
		rule string
		spell
		want error
	}{
		{"an ordinary drone is, after its second keyframe", spell{seconds: 3}, nil},
		{"but not before", spell{seconds: 1}, ErrUnmeasured},
		{"a fifth under the layer's rate", spell{rate: 2800 * units.Kbps, keyframe: 80_000}, nil},
		{"a third under", spell{rate: 2300 * units.Kbps, keyframe: 60_000}, errRate},
		{"a third over", spell{rate: 4700 * units.Kbps}, errRate},
		{"huge keyframes", spell{keyframe: 233_000}, errLate},
		{"a slow link leaves no time for ordinary ones", spell{Stream: Stream{Age: 200 * time.Millisecond}}, errLate},
		{"but it does for small ones", spell{keyframe: 40_000, Stream: Stream{Age: 200 * time.Millisecond}}, nil},
		{"a keyframe every second", spell{group: 30}, nil},
		{"two leave none to ask for", spell{group: 15, keyframe: 50_000}, errOften},
		{"x264's usual interval", spell{group: 250}, nil},
		{"no IDR for a plain player to start on", spell{group: 9000, intra: true}, errSeldom},
		{"an intra picture between IDR pictures is an ordinary frame", spell{intra: true}, nil},
		{"B-frames", spell{Stream: Stream{Reordered: true}}, errReordered},
		{"60 frames a second", spell{Stream: Stream{Rate: 60}}, errFast},
	} {
		j := &Judge{Top: top}
		tc.seconds = cmp.Or(tc.seconds, 40)
		verdicts, changes := fly(j, idr, tc.spell)
		if verdicts[0] != tc.want || changes > 1 || tc.want != nil && changes > 0 {
			t.Errorf("%s: %v after %d changes, want %v", tc.rule, verdicts[0], changes, tc.want)
		}
		got, rate := j.Passed(), float64(cmp.Or(tc.rate, 4*units.Mbps))
		if tc.want == nil && tc.seconds > 3 && (float64(got.Bitrate) < 0.97*rate || float64(got.Bitrate) > 1.05*rate || got.Periodic != (tc.group <= 60)) {
			t.Errorf("%s: it is described as %+v", tc.rule, got)
		}
	}
}

func TestAPilotThatChangesInFlightIsFollowedWithoutFlapping(t *testing.T) {
	idr := keyframeOf(t, "-threads 1")
	fits, hovers, rushes := spell{seconds: 70}, spell{seconds: 70, rate: units.Mbps, keyframe: 100_000}, spell{seconds: 2, rate: 9 * units.Mbps}
	verdicts, _ := fly(&Judge{Top: top}, idr, fits, hovers, fits, rushes)
	if verdicts[0] != nil || verdicts[1] != nil || verdicts[2] != nil || verdicts[3] == nil {
		t.Errorf("as it flies, hovers, flies and doubles its rate: %v", verdicts)
	}
	outsize := spell{seconds: 2, keyframe: 300_000}
	verdicts, changes := fly(&Judge{Top: top}, idr, slices.Repeat([]spell{fits, outsize}, 5)...)
	if changes > 4 || verdicts[2] != nil {
		t.Errorf("%d changes in six minutes: %v", changes, verdicts)
	}
}

func TestTheEncoderBridgesToTheSourcesNextKeyframe(t *testing.T) {
	// Each picture is a quarter of a second: K is an IDR and p is not, A and a come with a request, h with one and halved, x is unfit and g follows a gap.
	for _, tc := range []struct{ rule, pictures, passed string }{
		{"passing begins at an IDR", "ppKpp", "--+++"},
		{"a request is the encoder's", "KpappKp", "++---++"},
		{"unless the source answers it", "KpAp", "++++"},
		{"or the picture is too small for the encoder", "Kphpp", "+++--"},
		{"keyframes stay apart", "KpaKppKp", "++----++"},
		{"nothing is built on a picture that was withheld", "KpxppK", "++---+"},
		{"nor on one that gave no picture", "KpgpK", "++--+"},
		{"a second request soon after is bridged for longer", "KapKapKppppppK", "+--+---------+"},
	} {
		var s Switch
		var got strings.Builder
		nth := 0
		for n, kind := range tc.pictures {
			is := func(kinds string) bool { return strings.ContainsRune(kinds, kind) }
			if nth++; is("g") {
				nth++
			}
			at := time.Unix(1e9, 0).Add(time.Duration(n) * time.Second / 4)
			passes := s.Passes(Picture{At: at, Nth: nth, IDR: is("KA"), Fit: !is("x"), Asked: is("Aah"), Encodable: !is("h")})
			got.WriteString(map[bool]string{true: "+", false: "-"}[passes])
		}
		if got.String() != tc.passed {
			t.Errorf("%s: %s gives %s, want %s", tc.rule, tc.pictures, &got, tc.passed)
		}
	}
}
