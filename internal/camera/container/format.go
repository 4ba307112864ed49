package container

import (
	"slices"
	"strings"
	"time"
)

// Format is what one writer's container says of its video. Another writer has another Format, even if that says the same.
type Format struct {
	// Container and Codec have ffmpeg's names. A stream with no container has Bare.
	Container, Codec string
	// Tag is the four bytes by which AVI or NUT would name the codec, or the layout of raw pixels.
	Tag           string
	Width, Height int
	// Extra is the codec's own header, such as a record of parameter sets.
	Extra []byte
	Look
	// Unordered says that its timestamps are those of decoding, and nothing says when a picture is shown.
	Unordered bool
	// Parsed says that ffmpeg has had to find each picture's end, which it sees up to two pictures later.
	Parsed bool
}

// Look is how the pictures are to be shown, where the container says so.
type Look struct {
	// Aspect is a pixel's width and height, or zeros.
	Aspect [2]int
	// Matrix is ffmpeg's name for the colours', and Fields for the order of interlaced fields.
	Matrix, Fields string
	FullRange      bool
	// Turns is how many quarter turns clockwise set a picture upright.
	Turns int
}

// The names that rules depend on.
const (
	Bare, MPEGTS, FLV, MP4 = "bare", "mpegts", "flv", "mov"
	Matroska, NUT, AVI     = "matroska", "nut", "avi"
	IVF, Y4M, Raw, MPEGPS  = "ivf", "yuv4mpegpipe", "rawvideo", "mpeg"
)

// Headed reports whether the stream cannot be joined without its start.
func (f *Format) Headed() bool {
	return !slices.Contains([]string{Bare, MPEGTS, MPEGPS}, f.Container)
}

// Recolouring returns the filters, each with a comma after it, that give decoded pictures the colours which the container names.
// Only VP8 and JPEG need any: they can name none themselves, and their decoders say BT.601 whatever they are told.
func (f *Format) Recolouring() (filters string) {
	if f.Matrix != "" && (f.Codec == "vp8" || f.Codec == "mjpeg") {
		filters = "setparams=colorspace=" + f.Matrix + ","
	}
	if f.FullRange && f.Codec == "vp8" {
		filters += "setparams=range=pc,"
	}
	return filters
}

// Packet is one picture, as its container has it.
type Packet struct {
	Data     []byte
	PTS, DTS time.Duration
	// NoDTS says that the container has only the PTS.
	NoDTS bool
	// Key is the container's word, and Lost says that something is missing before the packet.
	Key, Lost bool
}

var matrices = []string{1: "bt709", 4: "fcc", 5: "bt470bg", 6: "smpte170m", 7: "smpte240m", 9: "bt2020nc"}

// MatrixOf names the matrix that has a number in ITU-T H.273 §8.3, if it is a usual one.
func MatrixOf(number int) string {
	if number < 0 || number >= len(matrices) {
		return ""
	}
	return matrices[number]
}

// MatrixNumber is the reverse of MatrixOf, or 0.
func MatrixNumber(name string) int { return max(0, slices.Index(matrices, name)) }

// IsMatrix reports whether MatrixOf gives such a name.
func IsMatrix(name string) bool { return name != "" && slices.Contains(matrices, name) }

// taggedCodecs are those that are read here from a container which names its codec by four bytes.
var taggedCodecs = map[string]string{
	"H264": "h264", "X264": "h264", "AVC1": "h264", "HEVC": "hevc", "H265": "hevc", "HVC1": "hevc", "HEV1": "hevc",
	"AV01": "av1", "VP80": "vp8", "VP90": "vp9", "MPG1": "mpeg2video", "MPG2": "mpeg2video", "MJPG": "mjpeg",
	"FMP4": "mpeg4", "MP4V": "mpeg4", "XVID": "mpeg4", "DIVX": "mpeg4", "DX50": "mpeg4",
}

var rawTags = []string{"I420", "IYUV", "YV12", "NV12", "NV21", "YUY2", "UYVY", "Y42B", "444P", "Y800", "RGB\x18", "BGR\x18", "RGBA", "BGRA"}

// codecOf returns nothing for any other.
func codecOf(tag string) string {
	if slices.Contains(rawTags, tag) {
		return Raw
	}
	return taggedCodecs[strings.ToUpper(tag)]
}

// TimeBase is so many seconds for so many ticks.
type TimeBase struct{ Seconds, Ticks int64 }

// Time returns how long so many ticks last.
func (b TimeBase) Time(ticks int64) time.Duration {
	if b.Ticks <= 0 {
		return 0
	}
	whole := ticks * b.Seconds
	return time.Duration(whole/b.Ticks)*time.Second + time.Duration(whole%b.Ticks)*time.Second/time.Duration(b.Ticks)
}
