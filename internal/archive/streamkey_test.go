package archive

import (
	"path"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"
)

func TestANameHasItsStreamKeyWhereAnEarlierReaderPassesOverIt(t *testing.T) {
	const s = time.Second
	p := Piece{Format: Format{Codec: "h264", Basis: "arrival"}, Start: dusk, Length: 10 * s, Recorder: "a", Cause: None, StreamKey: StreamKeyOf("drone-1-1a7k3m9qx", dusk.Add(4*s))}
	for ending, arrivals := range map[string]Arrivals{
		"_none-0_key1.1a7k3m9qx.fa0.came1.t-1799452795000-200.mp4": {Last: p.End(), Over: LeastSilence},
		"_none-0_key1.1a7k3m9qx.fa0.-1799452785000-0.mp4":          {},
	} {
		p.Arrivals = arrivals
		if got, ok := ParseKey(p.Key()); !ok || !reflect.DeepEqual(got, p) || !strings.HasSuffix(p.Key(), ending) {
			t.Errorf("%s is read as %+v", p.Key(), got)
		}
		later, ok := ParseKey(strings.Replace(p.Key(), keyField, "key2", 1))
		if l := account([]Piece{later}, dusk, dusk.AddDate(10, 0, 0)); !ok || len(l.Holes) != 0 || len(l.Spans) != 1 {
			t.Errorf("an earlier reader lists %+v", l)
		}
	}
}

func TestANameThatIsFullKeepsItsStreamKeyAndAllItsDamage(t *testing.T) {
	p := Piece{
		Format: Format{Codec: "mpeg2video", Width: 3840, Height: 2160, Basis: "arrival", Reencoded: true}, Start: dusk, Length: MaxPieceLength,
		Recorder: NewRecorder(), Take: 1e7, Number: 1e7, Cause: Restart, Gap: 1000 * time.Hour,
		Arrivals: Arrivals{Last: dusk}, StreamKey: StreamKeyOf("drone-1-1a7k3m9qx", dusk.Add(time.Hour)),
	}
	for at := 100 * time.Second; len(p.Flaws) < MaxFlaws; at += 2 * time.Second {
		p.Flaws = append(p.Flaws, Flaw{Source, at, at + time.Second})
	}
	read, ok := ParseKey(p.Key())
	if !ok || read.StreamKey.Serial != p.StreamKey.Serial || len(path.Base(p.AsideKey()+".new")) > 255 {
		t.Fatalf("its name is %s", p.Key())
	}
	for _, lost := range p.Flaws {
		if !slices.ContainsFunc(read.Flaws, func(f Flaw) bool { return f.From <= lost.From && f.To >= lost.To }) {
			t.Errorf("%s lacks %v", p.Key(), lost)
		}
	}
}
