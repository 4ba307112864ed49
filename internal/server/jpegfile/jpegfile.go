// Package jpegfile checks a JPEG file that a client has sent, without the cost of decoding it.
package jpegfile

import (
	"bytes"
	"errors"
	"fmt"
	"image/jpeg"
)

var (
	startOfScan = []byte{0xff, 0xda}
	endOfImage  = []byte{0xff, 0xd9}
)

// Measure returns the size of a whole picture. Its error completes a sentence that names the picture.
func Measure(file []byte, longestSide int) (width, height int, _ error) {
	switch size, err := jpeg.DecodeConfig(bytes.NewReader(file)); {
	case err != nil || min(size.Width, size.Height) == 0:
		return 0, 0, errors.New("must be a JPEG file")
	case bytes.LastIndex(file, endOfImage) <= bytes.LastIndex(file, startOfScan):
		return 0, 0, errors.New("is cut short")
	case max(size.Width, size.Height) > longestSide:
		return 0, 0, fmt.Errorf("is %d×%d, and no side may be over %d", size.Width, size.Height, longestSide)
	default:
		return size.Width, size.Height, nil
	}
}
