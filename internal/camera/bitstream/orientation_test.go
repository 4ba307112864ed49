package bitstream

import "testing"

func TestAnOrientationIsRepeatedUntilAnotherOrAWholeIntervalWithNone(t *testing.T) {
	const (
		idr, other   = startCode + "\x65\x88", startCode + "\x41\x9a"
		half, cancel = startCode + "\x06\x2f\x03\x10\x00\x09\x80", startCode + "\x06\x2f\x01\xc0\x80"
		amidOthers   = startCode + "\x06\x05\x01\x07\x2f\x03\x10\x00\x09\x80"
		least        = startCode + "\x06\x2f\x03\x00\x00\x29\x80"
		cut          = startCode + "\x06\x2f\xff\xff"
	)
	var o Orientation
	for n, step := range [][2]string{
		{other, other}, {amidOthers + idr, amidOthers + half + idr}, {other + other, half + other + other},
		{idr, half + idr}, {other, half + other}, {idr, least + idr}, {other, other},
		{idr + half, half + idr + half}, {cancel, cancel}, {other, least + other}, {cut, cut},
	} {
		if got := string(o.Apply([]byte(step[0]))); got != step[1] {
			t.Errorf("picture %d is %x, want %x", n, got, step[1])
		}
	}
}
