package memberfile

import (
	"fmt"
	"testing"
	"time"
)

// BenchmarkSaveWithNoNews is what a relay of a large fleet pays twice a second.
func BenchmarkSaveWithNoNews(b *testing.B) {
	known := &Known{At: time.Now(), Cameras: map[string]bool{}}
	for i := range 10_000 {
		known.Cameras[fmt.Sprint("camera-", i)] = i%160 == 0
	}
	f := New(b.TempDir(), func(Known, bool) {}, func() *Known { return known })
	if err := f.Load(); err != nil {
		b.Fatal(err)
	}
	for b.Loop() {
		if err := f.Save(); err != nil {
			b.Fatal(err)
		}
	}
}
