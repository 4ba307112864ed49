package intact

import (
	"bytes"
	"flag"
	"image/jpeg"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"testing"

	"github.com/steadycast/steadycast/internal/base/testkit"
)

var (
	samples = flag.String("samples", "", "a pattern of more healthy streams, such as the standards' own, which have tools that ffmpeg's encoders lack")
	losses  = flag.Int("losses", 300, "how many to try in each stream")
)

const (
	x264   = "-c:v libx264 -threads 1 "
	cavlc  = x264 + "-coder 0 "
	x265   = "-c:v libx265 -x265-params log-level=error:pools=1:frame-threads=1"
	stills = "-c:v mjpeg -threads 1 "
	woven  = "-vf tinterlace=interleave_top -flags +ildct "
)

func TestEveryHealthyPictureIsWhole(t *testing.T) {
	var encoders []string
	for _, options := range []string{
		"-preset ultrafast", "-preset veryslow", "-crf 40", "-qp 1", "-qp 0", "-slices 4", "-intra-refresh 1 -g 5",
		"-x264-params slice-max-size=300", "-x264-params cabac-idc=1:cqm=jvt", "-x264-params cabac-idc=2:fake-interlaced=1",
		"-qp 1 -x264-params psy=0:subme=9 -vf noise=alls=100:allf=t", // PCM
		"-b:v 3M -maxrate 3M -bufsize 100k -qmin 30 -nal-hrd cbr -aud 1",
		woven + "-preset slower", woven + "-crf 35 -slices 3", woven + "-qp 8 -pix_fmt yuv422p10le",
		"-pix_fmt yuv422p", "-pix_fmt yuv444p", "-pix_fmt gray",
	} {
		encoders = append(encoders, x264+options, cavlc+options)
	}
	for _, options := range []string{
		" -preset ultrafast -tune zerolatency", ":wpp=0", ":ctu=16:slices=3", ":ctu=32:min-cu-size=16:rect=1:amp=1:max-tu-size=8", ":crf=42",
		":rect=1:amp=1:tu-inter-depth=3:tu-intra-depth=3:max-merge=5:ref=5:weightb=1:b-intra=1", ":tskip=1:qp=4:rdoq-level=1", ":lossless=1", ":cu-lossless=1:signhide=0",
		":qg-size=8:aq-strength=3:scaling-list=default:deblock=2,1:temporal-layers=1", ":no-deblock=1:sao=0:temporal-mvp=0:max-merge=1:keyint=4",
		":hrd=1:aud=1:hash=1:bitrate=3000:vbv-maxrate=3000:vbv-bufsize=200:strict-cbr=1 -pix_fmt yuv422p10le",
		" -pix_fmt yuv420p10le", " -pix_fmt yuv420p12le", ":tu-intra-depth=3 -pix_fmt yuv422p", ":tu-intra-depth=3 -pix_fmt yuv444p", " -pix_fmt gray",
	} {
		encoders = append(encoders, x265+options)
	}
	encoders = append(encoders, stills, stills+"-q 1 -qmin 1 -huffman default", stills+"-pix_fmt yuvj422p", stills+"-pix_fmt yuvj444p", stills+"-threads 3 -slices 3")
	for _, encoder := range encoders {
		t.Run("", func(t *testing.T) {
			t.Parallel()
			s := encode(t, scene("202x168", 10)+encoder)
			if got := s.verdicts(); got[Whole] != len(s.pictures) {
				t.Errorf("%s: %v", encoder, got)
			}
		})
	}
	for _, file := range testkit.Must(filepath.Glob(*samples)) {
		t.Run(filepath.Base(file), func(t *testing.T) {
			s := encode(t, "-i "+testkit.Must(filepath.Abs(file))+" -c copy")
			got := s.verdicts()
			if t.Log(got); got[Whole] != len(s.pictures) {
				t.Fail()
			}
		})
	}
}

// kinds are the entropy codes.
var kinds = []struct{ name, encoder string }{
	{"H.265", x265 + ":wpp=0 -preset ultrafast -tune zerolatency"},
	{"H.265 with wavefronts", x265 + ":slices=2 -preset superfast"},
	{"CABAC", x264 + "-preset veryfast -tune zerolatency"},
	{"CAVLC", cavlc + "-preset veryfast -tune zerolatency"},
	{"JPEG", stills},
	{"JPEG with restarts", stills + "-threads 2 -slices 2"},
}

func TestAPictureThatLostAPartIsBroken(t *testing.T) {
	for _, kind := range kinds {
		t.Run(kind.name, func(t *testing.T) {
			t.Parallel()
			s, c := encode(t, scene("640x360", 10)+kind.encoder+" -b:v 2M"), new(Checker)
			random, missed := rand.New(rand.NewPCG(1, 1)), map[int]int{}
			for tried := 0; tried < *losses; {
				// A packet of MPEG-TS, sixteen of them, or one of RTP: from the middle, or from the end.
				picture, size := s.pictures[random.IntN(len(s.pictures))], []int{184, 16 * 184, 1400}[random.IntN(3)]
				if tried == 0 {
					s.check(c, s.pictures[0])
				}
				from := random.IntN(len(picture))
				if from < firstSlice(s.codec, picture)+8 || from > len(picture)-8 {
					continue
				}
				rest := slices.Concat(picture[:from], picture[min(from+size, len(picture)):])
				if got := s.check(c, rest); got != Broken {
					// Huffman's codes fall into step again, so a loss that is smaller than a JPEG's unit can leave a valid picture.
					if _, err := jpeg.Decode(bytes.NewReader(rest)); err != nil || size > 184 {
						t.Errorf("without %d bytes from %d of %d, it is %s", size, from, len(picture), got)
					}
					missed[size]++
				}
				tried++
			}
			t.Logf("of %d, it missed these, by their size: %v", *losses, missed)
		})
	}
}

// firstSlice returns where it begins, after any parameter sets and SEI.
func firstSlice(codec string, picture []byte) (at int) {
	for unit := range bytes.SplitAfterSeq(picture, startCode) {
		if codec == "mjpeg" || at > 0 && (codec == "h264" && unit[0]&0x1f <= 5 || codec == "hevc" && unit[0]>>1 < 32) {
			break
		}
		at += len(unit)
	}
	return at
}

func TestAPictureWithASliceMissingRepeatedOrFromAnotherIsBroken(t *testing.T) {
	for _, encoder := range []string{x264 + "-slices 3", cavlc + "-slices 3", x265 + ":ctu=16:slices=3"} {
		s, c := encode(t, scene("202x168", 3)+encoder+" -tune zerolatency"), new(Checker)
		s.check(c, s.pictures[0])
		own, other := bytes.Split(s.pictures[1], startCode)[1:], bytes.Split(s.pictures[2], startCode)[1:]
		for n := range 3 {
			for fault, instead := range map[string][][]byte{"missing": nil, "repeated": {own[n], own[n]}, "another's": {other[n]}} {
				if got := s.check(c, bytes.Join(slices.Concat(own[:n], instead, own[n+1:]), startCode)); got != Broken {
					t.Errorf("%s: with slice %d %s, it is %s", encoder, n, fault, got)
				}
			}
		}
		if got := s.check(c, s.pictures[2]); got != Whole {
			t.Errorf("%s: the next is %s", encoder, got)
		}
	}
}

func TestStrayBytesAreForgivenOnlyAsAnEncodersHabit(t *testing.T) {
	for _, kind := range kinds {
		s, c := encode(t, scene("202x168", 4)+kind.encoder), new(Checker)
		var got []Verdict
		for _, picture := range s.pictures {
			got = append(got, s.check(c, slices.Concat(bytes.TrimSuffix(picture, []byte("\xff\xd9")), []byte("stray"))))
		}
		if !slices.Equal(got, []Verdict{Broken, Unknown, Unknown, Unknown}) {
			t.Errorf("%s: %v", kind.name, got)
		}
	}
}

func TestOnlyThePicturesJustAfterBrokenCAVLCAreTainted(t *testing.T) {
	for encoder, want := range map[string][]int{cavlc: {3}, cavlc + "-vf hue=s=0": {3}, x264: nil} {
		s, c := encode(t, scene("202x168", 8)+encoder+" -g 3 -bf 0"), new(Checker)
		s.pictures[2] = s.pictures[2][:len(s.pictures[2])/2]
		var got []int
		for n, picture := range s.pictures {
			if s.check(c, picture); c.Tainted() {
				got = append(got, n)
			}
		}
		if !slices.Equal(got, want) {
			t.Errorf("%s: %v", encoder, got)
		}
	}
}

func TestAJPEGMayLeaveOutTheUsualTables(t *testing.T) {
	picture := encode(t, scene("202x168", 1)+stills+"-huffman default").pictures[0]
	asComment := bytes.Replace(picture, []byte("\xff\xc4"), []byte("\xff\xfe"), 1)
	if got := new(Checker).JPEG(asComment); got != Whole {
		t.Error(got)
	}
}

func TestWhatIsNotReadIsUnknown(t *testing.T) {
	for _, encoder := range []string{x264, x265, stills} {
		s := encode(t, scene("202x168", 2)+encoder)
		// It has no parameter sets, or says that it is progressive.
		if got := s.check(new(Checker), bytes.Replace(s.pictures[1], []byte("\xff\xc0"), []byte("\xff\xc2"), 1)); got != Unknown {
			t.Errorf("%s: %s", encoder, got)
		}
	}
}

func FuzzNoInputPanicsOrSpoilsTheNextKeyframe(f *testing.F) {
	const noSEI = " -bsf:v filter_units=remove_types=6"
	var streams []stream
	for n, encoder := range []string{x264 + noSEI, cavlc + noSEI, x264 + woven + "-pix_fmt yuv444p" + noSEI, cavlc + woven + "-pix_fmt yuv422p" + noSEI,
		x265 + ":info=0:ctu=16:slices=2", x265 + ":info=0:amp=1:rect=1 -pix_fmt yuv422p", stills + "-threads 2 -slices 2"} {
		s := encode(f, scene("64x64", 3)+encoder)
		streams = append(streams, s)
		f.Add(uint8(n), slices.Concat(s.pictures...))
	}
	f.Fuzz(func(t *testing.T, n uint8, data []byte) {
		s, c := streams[int(n)%len(streams)], new(Checker)
		s.check(c, data)
		if got := s.check(c, s.pictures[0]); got != Whole {
			t.Error(got)
		}
	})
}

func BenchmarkAPictureOf1080pAt8Mbps(b *testing.B) {
	for _, kind := range kinds {
		b.Run(kind.name, func(b *testing.B) {
			s, c, n := encode(b, scene("1920x1080", 30)+kind.encoder+" -b:v 8M"), new(Checker), 0
			for ; b.Loop(); n++ {
				if got := s.check(c, s.pictures[n%len(s.pictures)]); got != Whole {
					b.Fatal(got)
				}
			}
			b.ReportMetric(float64(len(slices.Concat(s.pictures...)))*8/1e6, "Mbps")
		})
	}
}
