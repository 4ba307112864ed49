package testcard

import (
	"fmt"
	"image"
	"image/color"
)

// A source that ffmpeg encodes has no card, but can carry each frame's number, as a row of cells along its top.
const numberBits = 12

// Numbering returns ffmpeg's filters that burn in the number.
func Numbering() string {
	filters := "drawbox=h=ih/10:c=black:t=fill"
	for bit := range numberBits {
		filters += fmt.Sprintf(`,drawbox=x=iw*%d/%d:w=iw/%[2]d:h=ih/10:c=white:t=fill:enable=bitand(n\,%d)`, bit, numberBits, 1<<bit)
	}
	return filters
}

// Number reads it from a picture of any size.
func Number(picture image.Image) (n int) {
	size := picture.Bounds().Size()
	for bit := range numberBits {
		if color.GrayModel.Convert(picture.At(size.X*(2*bit+1)/(2*numberBits), size.Y/20)).(color.Gray).Y > 128 {
			n |= 1 << bit
		}
	}
	return n
}
