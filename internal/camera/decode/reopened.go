package decode

import (
	"bytes"
	"io"
	"strings"
	"time"

	"github.com/abema/go-mp4"

	"github.com/steadycast/steadycast/internal/camera/ffmpeg"
)

// Some files loop whole neither by a seek nor joined end to end. ffmpeg is given a list that names such a one again and again, and so opens it afresh.

// passes is how often, before another decoder takes over.
const passes = 10_000

var listInput = strings.Fields("-f concat -safe 0 -auto_convert 0 -protocol_whitelist pipe,file -i pipe:0")

func listOf(file string) io.ReadCloser {
	return io.NopCloser(strings.NewReader(strings.Repeat("file "+ffmpeg.Quote("file:"+file)+"\n", passes)))
}

// hidesPictures reports whether MP4's edit list skips more of its start than B-frames or a sound's priming account for. ffmpeg counts that in a loop's length.
func hidesPictures(file io.ReadSeeker) bool {
	const usual = 150 * time.Millisecond
	track := mp4.BoxPath{mp4.BoxTypeMoov(), mp4.BoxTypeTrak()}
	boxes, _ := mp4.ExtractBoxesWithPayload(file, nil, []mp4.BoxPath{append(track, mp4.BoxTypeEdts(), mp4.BoxTypeElst()), append(track, mp4.BoxTypeMdia(), mp4.BoxTypeMdhd())})
	var skipped int64
	for _, box := range boxes {
		switch box := box.Payload.(type) {
		case *mp4.Elst:
			if len(box.Entries) > 0 {
				skipped = box.GetMediaTime(len(box.Entries) - 1)
			}
		case *mp4.Mdhd:
			if float64(skipped) > usual.Seconds()*float64(box.Timescale) {
				return true
			}
			skipped = 0
		}
	}
	return false
}

// Other MPEG-TS needs its decoder emptied, as a seek does. With nofillin a file has no start, so that goes to its first packet.
// ffmpeg 5.1 then leaves a gap in the timestamps, which this closes. It keeps the shift in its first variable, and the last step in its second.
const closeGaps = "setpts='if(ld(1)*gt(PTS-PREV_INPTS,4*ld(1)),st(0,ld(0)+PREV_INPTS+ld(1)-PTS)+st(1,0),if(gt(PTS,PREV_INPTS),st(1,PTS-PREV_INPTS)));PTS+ld(0)',"

// fewPictures reports whether MPEG-TS is too short for ffmpeg to join its timestamps, which must go back by over a tenth of a second.
func fewPictures(stream []byte) bool { return bytes.Count(stream, []byte(videoPES)) < 15 }
