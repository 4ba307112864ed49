package encode

import "fmt"

// fit returns the filters that make any picture ready for a layer's encoder.
func fit(top Layer) string { return Shrink(top, 1, top.Method()) + AnyColours }

// Shrink returns the filters that give pictures square pixels, and a size within the top layer's, either way up, that is even when quartered.
// They divide that size by 1 or 2. The two fields of an interlaced picture are scaled apart.
func Shrink(top Layer, by int, method string) string {
	return fmt.Sprintf("scale=iw*sar:ih:interl=-1,scale='min(iw,if(gt(iw,ih),%[1]d,%[2]d))/%[3]d':'min(ih,if(gt(iw,ih),%[2]d,%[1]d))/%[3]d'"+
		":force_original_aspect_ratio=decrease:force_divisible_by=%[4]d:interl=-1:flags=%[5]s", top.LongSide(), top.Lines, by, 8/by, method)
}

// Method returns how pictures are scaled to the layer's size, if it is the top one.
func (l Layer) Method() string {
	if l.Lines <= 360 { // as when such a layer is made from a larger one
		return "area"
	}
	return "bicubic"
}

// These make a picture's colours BT.601's in the limited range, which is all that VP8 has (RFC 6386 §9.2). That is done last, where there
// are fewest pixels. The first goes by way of RGB. The second is several times as quick, but fails on a picture that names no matrix.
const (
	AnyColours   = ",scale=out_color_matrix=bt601:out_range=tv:interl=-1,format=yuv420p"
	Bt709Colours = ",format=yuv420p,colorspace=space=smpte170m:range=tv:format=yuv420p:fast=1:iprimaries=bt709:primaries=bt709:itrc=bt709:trc=bt709"
)

// LongestSide is the most that fit leaves.
const LongestSide = mostLines * 16 / 9

// nameColours has an encoder say so, if its codec can. Players guess differently about a stream that does not.
const nameColours = "setparams=range=tv:colorspace=smpte170m:color_primaries=bt709:color_trc=bt709"

// Deinterlace takes the combs out of an I420 picture, by a vertical median on one field's rows. Of ffmpeg's filters,
// yadif and bwdif would hold every source's pictures back by one, and estdif takes 30 ms over each.
func Deinterlace(i420 []byte, width, height int) {
	for _, shrunk := range []int{1, 2, 2} {
		w, h := width/shrunk, height/shrunk
		for y := 1; y < h; y += 2 {
			above, row, below := i420[(y-1)*w:][:w], i420[y*w:][:w], i420[min(y+1, h-2)*w:][:w]
			for x := range row {
				row[x] = max(min(above[x], below[x]), min(max(above[x], below[x]), row[x]))
			}
		}
		i420 = i420[w*h:]
	}
}
