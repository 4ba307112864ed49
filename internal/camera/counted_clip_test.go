package camera_test

import (
	"bytes"
	"image"
	"image/jpeg"
	"log/slog"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/abema/go-mp4"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/archive"
	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/camera"
	"github.com/steadycast/steadycast/internal/camera/archiver"
	"github.com/steadycast/steadycast/internal/camera/ingest"
)

const sec, tick = time.Second, time.Second / 30

// wantClipTimes records a camera.CountedFlight, with and without jitter, and checks each frame's time in its clip.
func wantClipTimes(t *testing.T, rule string, comes func(taken time.Duration) time.Duration) {
	wantClipTimesGiven(t, rule, 20*sec, tick, comes)
}

// wantClipTimesGiven is the same for so long, if the agent believes in that interval, or knows of none.
func wantClipTimesGiven(t *testing.T, rule string, length, interval time.Duration, comes func(taken time.Duration) time.Duration) {
	var picture bytes.Buffer
	jpeg.Encode(&picture, image.NewYCbCr(image.Rect(0, 0, 16, 16), image.YCbCrSubsampleRatio420), nil)
	for seed := range uint64(3) {
		within := min(100*time.Millisecond+tick+time.Duration(seed*2e7), 150*time.Millisecond)
		synctest.Test(t, func(t *testing.T) {
			dir, called, luck, last := archive.Dir(t.TempDir()), time.Now(), rand.New(rand.NewPCG(seed, 1)), time.Duration(0)
			a := testkit.Must(archiver.Start(archiver.Config{Dir: string(dir), Camera: "cam", Basis: client.Arrival, Log: slog.New(slog.DiscardHandler)}))
			sent := camera.CountedFlight(called, length, func(taken time.Duration) time.Duration {
				if comes(taken) < 0 {
					return -1
				}
				last = max(last, comes(taken)+time.Duration(luck.Uint64N(1+seed*2e7)))
				return last
			})
			for _, f := range sent {
				time.Sleep(time.Until(f.Arrived))
				f.Codec, f.Data, f.Key, f.NoDTS, f.Connection = ingest.MJPEG, picture.Bytes(), true, true, 1
				f.Interval = interval
				a.Frame(f)
			}
			testkit.Must(0, a.Close())
			clip := testkit.Must(testkit.Must(archive.PlanClip(t.Context(), dir, archive.Request{Camera: "cam", From: called.Add(-time.Minute), To: called.Add(time.Minute)})).Cut(t.Context(), dir))
			track, at := testkit.Must(mp4.Probe(clip)).Tracks[0], clip.Start.Sub(called)
			if len(track.Samples) != len(sent) {
				t.Fatalf("%s, seed %d: it has %d frames of %d", rule, seed, len(track.Samples), len(sent))
			}
			var early, late time.Duration
			silences := 2 // before and after it
			for n, f := range sent {
				if n > 0 && f.DTS-sent[n-1].DTS > 200*time.Millisecond {
					silences++
				}
				early, late = max(early, f.DTS-at), max(late, at-f.DTS)
				at += time.Duration(track.Samples[n].TimeDelta) * sec / time.Duration(track.Timescale)
			}
			if max(early, late) > within {
				t.Fatalf("%s, seed %d: frames are up to %.1f s early, and %.1f s late", rule, seed, early.Seconds(), late.Seconds())
			}
			if clip.Holes > silences {
				t.Errorf("%s, seed %d: it has %d holes", rule, seed, clip.Holes)
			}
		})
	}
}

func TestFramesWithNoTimestampsKeepTheirTimesOnALinkThatIsTooThin(t *testing.T) {
	t.Parallel()
	for _, from := range []time.Duration{sec, 6 * sec, 9 * sec} {
		wantClipTimes(t, "from "+from.String(), func(at time.Duration) time.Duration { return max(at, min(2*at-from, from*2/3+5*sec+at/3)) })
	}
}

func TestALongBacklogAtTheStartOfASourceWithNoTimestampsKeepsItsTimes(t *testing.T) {
	t.Parallel()
	wantClipTimes(t, "in a rush", func(at time.Duration) time.Duration { return max(at, 10*sec+at/8) })
	wantClipTimes(t, "slowly", func(at time.Duration) time.Duration { return max(at, 3*sec+at*3/4) })
}

// takes returns when a camera's pictures come, if it takes only one in so many at each time.
func takes(every func(at time.Duration) time.Duration) func(time.Duration) time.Duration {
	return func(at time.Duration) time.Duration {
		if (at+tick/2)/tick%every(at) != 0 {
			return -1
		}
		return at
	}
}

func during(at, from, to, every time.Duration) time.Duration {
	if at > from && at < to {
		return every
	}
	return 1
}

func TestTheFirstPictureOfACameraThatHasSlowedIsDatedRightly(t *testing.T) {
	t.Parallel()
	for _, every := range []time.Duration{15, 60} {
		for _, from := range []time.Duration{2 * sec, 7 * sec} {
			wantClipTimes(t, "from "+from.String(), takes(func(at time.Duration) time.Duration { return during(at, from, 17*sec, every) }))
		}
	}
}

func TestACameraWithNoTimestampsThatChangesItsPaceIsNotTakenForAQueue(t *testing.T) {
	t.Parallel()
	for rule, every := range map[string]func(time.Duration) time.Duration{
		"it slows for long":    func(at time.Duration) time.Duration { return during(at, 3*sec, 19*sec, 2) },
		"it is quick at first": func(at time.Duration) time.Duration { return during(at, sec, 19*sec, 2) },
		"it pauses, and is quick": func(at time.Duration) time.Duration {
			return during(at, 5*sec, 8*sec, 999) * during(at, -1, 19*sec, 2) / during(at, 8*sec, 11*sec, 2)
		},
		"or for a while": func(at time.Duration) time.Duration { return during(at, 3*sec, 9*sec, 2) },
		"it pauses, and slows": func(at time.Duration) time.Duration {
			return during(at, 3*sec, 6*sec, 999) * during(at, 7*sec, 19*sec, 2)
		},
		"it is quick for a time": func(at time.Duration) time.Duration { return during(at, -1, 19*sec, 2) / during(at, 5*sec, 8*sec, 2) },
	} {
		wantClipTimes(t, rule, takes(every))
	}
}

func TestACameraThatIsSlowToStartAndThenLowersItsRateHadNoBacklog(t *testing.T) {
	t.Parallel()
	slows := takes(func(at time.Duration) time.Duration { return during(at, 6*sec, 19*sec, 2) })
	wantClipTimes(t, "from 30 to 15", func(at time.Duration) time.Duration {
		if at < 3*sec {
			return -1
		}
		return slows(at)
	})
}

func TestAnOpeningBacklogThatDrainsAtACamerasRateKeepsItsTimes(t *testing.T) {
	wantClipTimes(t, "at 60 a second", func(at time.Duration) time.Duration { return max(at, 3*sec+at/2) })
}

func TestFramesWithNoTimestampsAreDatedWhenTheyWereTaken(t *testing.T) {
	t.Parallel()
	const s = time.Second
	unless := func(leftOut bool, at time.Duration) time.Duration {
		if leftOut {
			return -1
		}
		return at
	}
	for name, comes := range map[string]func(time.Duration) time.Duration{
		"jitter":              func(at time.Duration) time.Duration { return at + at*7919%(20*time.Millisecond) },
		"a rush at the start": func(at time.Duration) time.Duration { return max(at, 2*s) },
		"a pause":             func(at time.Duration) time.Duration { return unless(at > 7*s && at < 10*s, at) },
		"half the rate":       func(at time.Duration) time.Duration { return unless(at > 7*s && at/tick%2 == 0, at) },
		"a stall":             func(at time.Duration) time.Duration { return max(at, unless(at < 7*s, 10*s)) },
		"a stall that lets one through": func(at time.Duration) time.Duration {
			return max(at, unless(at < 7*s, 8500*time.Millisecond), unless(at < 7*s+tick, 10*s))
		},
		"a stall that barely drains": func(at time.Duration) time.Duration { return max(at, unless(at < 4*s, 6*s+(at-4*s)*5/6)) },
		"a stall that drains slowly": func(at time.Duration) time.Duration { return max(at, unless(at < 7*s, 10*s+(at-7*s)/2)) },
	} {
		wantClipTimes(t, name, comes)
	}
}

func TestAPauseInTheFirstSecondsIsNoPartOfTheRate(t *testing.T) {
	t.Parallel()
	wantClipTimesGiven(t, "it pauses", 30*sec, 0, takes(func(at time.Duration) time.Duration { return during(at, sec, 5*sec, 999) }))
}

func TestARateThatABacklogHasRaisedMakesNoHoles(t *testing.T) {
	t.Parallel()
	wantClipTimesGiven(t, "it is steady", 30*sec, tick/4, func(at time.Duration) time.Duration { return at })
}

// amidRushes is a camera which opens behind, keeps pace for a moment, stalls for 8 s and catches up, with that step in each rush.
func amidRushes(rushed time.Duration) func(time.Duration) time.Duration {
	return func(at time.Duration) time.Duration {
		n := (at + tick/2) / tick
		if n <= 140 {
			return max(at, 100*(tick-rushed)+n*rushed)
		}
		return max(at, 140*tick+8*sec+(n-140)*rushed)
	}
}

func TestRushesInTheFirstSecondsAreNoPartOfTheRate(t *testing.T) {
	t.Parallel()
	wantClipTimesGiven(t, "at 100 a second", 30*sec, 0, amidRushes(10*time.Millisecond))
}

func TestRushesThatAreNoFasterThanACameraAreNoPartOfTheRate(t *testing.T) {
	t.Parallel()
	wantClipTimesGiven(t, "at 50 a second", 30*sec, 0, amidRushes(20*time.Millisecond))
}

func TestASlowCameraOnAThinLinkIsGivenNoHoles(t *testing.T) {
	t.Parallel()
	wantClipTimesGiven(t, "seven cross of ten", 30*sec, 3*tick, func(at time.Duration) time.Duration {
		if (at+tick/2)/tick%3 != 0 {
			return -1
		}
		return max(at, min(4*sec+(at-4*sec)*143/100, 8*sec+at/3))
	})
}

// Two uneven seconds can pass for a rate that is an eighth faster.
func TestFramesThatComeInBurstsAreNotCountedEverEarlier(t *testing.T) {
	t.Parallel()
	wantClipTimesGiven(t, "one a second", 30*sec, sec/17, func(at time.Duration) time.Duration {
		n := (at + tick/2) / tick
		if n%2 != 0 {
			return -1
		}
		return (n/30*30+28)*tick + n%30/2*time.Millisecond
	})
}
