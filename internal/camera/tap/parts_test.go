package tap

import (
	"io"
	"strings"
	"testing"
)

func TestAPartsLengthIsFoundHoweverLinesEnd(t *testing.T) {
	for _, end := range []string{"\r\n", "\n"} {
		for length, unsized := range map[string]bool{"Content-Length: 2\r\n": false, "": true} {
			said := "HTTP/1.0 200 OK" + end + "Content-Type: multipart/x-mixed-replace" + end + end + "--b\r\n" + length + "\r\n\xff\xd8"
			w := partsWatch{Reader: strings.NewReader(said), tap: new(Tap)}
			if io.ReadAll(&w); w.tap.Heard().Unsized != unsized {
				t.Errorf("%q is taken to have no length: %v", said, !unsized)
			}
		}
	}
}
