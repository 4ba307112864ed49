package scenario

import (
	"strings"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/lab/encoder"
)

func cameraWith(keys string) (Camera, error) {
	s, err := Parse("test.yaml", []byte("duration: 1h\ncameras: [{name: c, "+keys+"}]"), Options{})
	if err != nil {
		return Camera{}, err
	}
	return s.Cameras[0], nil
}

func TestASceneSaysHowLongItRests(t *testing.T) {
	for scene, want := range map[string][2]int{"moving": {0, 0}, "still": {60, 60}, "mixed": {25, 35}} {
		camera, rested := testkit.Must(cameraWith("scene: "+scene)), time.Duration(0)
		for at := time.Duration(0); at < time.Hour; at += time.Second {
			if camera.Motion(at) < 1 {
				rested += time.Second
			}
		}
		if minutes := int(rested.Minutes()); minutes < want[0] || minutes > want[1] {
			t.Errorf("%s: it rests for %v of an hour", scene, rested)
		}
	}
}

func TestFeasibilityTakesTheSmallerKeyframeOfTheScenesThatOccur(t *testing.T) {
	base := encoder.Name("x264").Model(300_000)
	moving, still := base.KeyframeRatio(false), base.KeyframeRatio(true)
	if moving >= still {
		t.Fatal("this test needs an encoder whose keyframes are larger at rest")
	}
	for keys, want := range map[string]float64{
		"encoder: ideal":                             4,
		"encoder: x264":                              moving,
		"encoder: x264, scene: still":                still,
		"encoder: x264, scene: mixed":                moving,
		"encoder: x264, still: [{at: 0s, for: 59m}]": moving,
		"encoder: x264, still: [{at: 1s, for: 1h}]":  moving,
	} {
		if got := testkit.Must(cameraWith(keys)).KeyframeRatio; got != want {
			t.Errorf("%s: a keyframe is %.2f frames, want %.2f", keys, got, want)
		}
	}
}

func TestKeysThatContradictAnEncoderOrSceneAreMistakes(t *testing.T) {
	for keys, want := range map[string]string{
		"encoder: vp9":                                         `cameras[0].encoder: "vp9" is not one of`,
		"encoder: x264, layers: []":                            "cameras[0].layers: has 0 rates",
		"keep_every: [2, 1]":                                   "give one for each of the 3 layers",
		"keep_every: [1, 2, 1]":                                "a higher layer has no fewer frames",
		"encoder: x264, keyframe_ratio: 4":                     "cameras[0].keyframe_ratio: is for the ideal encoder",
		"encoder: x264, frame_spread: 9%":                      "cameras[0].frame_spread: is for the ideal encoder",
		"encoder: x264, still: [{at: 1s, for: 2s, share: 5%}]": "cameras[0].still[0].share: is for the ideal encoder",
		"scene: mixed, still: [{at: 1s, for: 2s}]":             "cameras[0].scene: and still both say",
	} {
		if _, err := cameraWith(keys); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want %s", keys, err, want)
		}
	}
}
