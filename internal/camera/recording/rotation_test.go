package recording

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/at-wat/ebml-go"
)

func TestACameraThatIsTurnedGoesOnInAFileThatSaysSo(t *testing.T) {
	names := []string{filepath.Join(t.TempDir(), "phone.mkv")}
	files, err := Create(names[0])
	if err != nil {
		t.Fatal(err)
	}
	r := StartInParts(files, func() error {
		name, err := files.Next()
		names = append(names, name)
		return err
	})
	rolls := []float64{-90, 0, 90, -180} // Matroska counts counter-clockwise
	for i, rotation := range []int{90, 0, 270, 180} {
		for n := 3 * i; n < 3*i+3; n++ {
			f := frame(40*n+1, uint32(40*n), n%3 < 2)
			f.Rotation = rotation
			r.Add(f)
		}
	}
	if _, err := r.Close(); err != nil || files.Close() != nil || len(names) != len(rolls) {
		t.Fatalf("saved %v, with the error %v", names, err)
	}
	for i, name := range names {
		file, _ := os.Open(name)
		var h header
		err := ebml.Unmarshal(file, &h, ebml.WithIgnoreUnknown(true))
		file.Close()
		var roll float64
		if p := h.Segment.Tracks.TrackEntry.Video.Projection; p != nil {
			roll = p.ProjectionPoseRoll
		}
		if err != nil || roll != rolls[i] {
			t.Errorf("%s is rolled by %v, want %v; error: %v", name, roll, rolls[i], err)
		}
	}
}
