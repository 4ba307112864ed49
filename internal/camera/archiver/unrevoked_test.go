package archiver

import (
	"bytes"
	"os"
	"reflect"
	"testing"
	"testing/synctest"
	"time"

	"github.com/steadycast/steadycast/internal/archive"
	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/camera/source"
	"github.com/steadycast/steadycast/internal/protocol/revocation"
)

func TestAReaderLeavesOutJustWhatAGatewayThatIsCutOffAndLostWouldHaveSetAside(t *testing.T) {
	t.Parallel()
	const stolen, good = name + "-1a7k3m9qx", name + "-1a7k3m9qy"
	v := plain()
	for _, tc := range []struct {
		rule                string
		cutOff, revoked, to time.Duration
	}{
		{"the open piece is shortened", 12 * second, 13 * second, 14 * second},
		{"one that ends soon after stays", 12 * second, 18 * second, 20 * second},
		{"a key that was revoked before it called leaves nothing", 0, -time.Hour, 0},
		{"a wrong clock costs nothing that was known to be good", 15 * second, -time.Hour, 15 * second},
	} {
		synctest.Test(t, func(t *testing.T) {
			a, r := startAtDusk(t)
			a.Close()
			fleet := testkit.Must(StartFleet(r.Config))
			pilot := testkit.Must(fleet.ConnectByKey(name, stolen, nil))
			for _, u := range v.units {
				if time.Since(dusk) < tc.cutOff {
					fleet.Heard(revocation.Of(), true)
				}
				u.Arrived = time.Now()
				pilot.Unit(source.ID{Connection: 1}, u)
				time.Sleep(frame)
			}
			time.Sleep(10 * second)
			fly(fleet, good, v.units)
			time.Sleep(10 * second)
			uploaded := t.TempDir()
			r.check(os.CopyFS(uploaded, os.DirFS(r.Dir)))
			r.check(os.RemoveAll(uploaded + "/" + name + "/" + notesFolder))
			list := revocation.Of(revocation.Entry{Kind: revocation.StreamKey, ID: stolen, At: dusk.Add(tc.revoked).Unix()})
			fleet.Heard(list, true)
			time.Sleep(2 * second)
			r.check(fleet.Close())

			want := testkit.Must(archive.List(t.Context(), r.store(), name, dusk, dusk.Add(time.Minute), dusk))
			if len(want.Sound(archive.NewPeriod(dusk.Add(tc.to+second), dusk.Add(39*second)), "")) > 0 || want.Spans[0].To.Sub(dusk) < tc.to {
				t.Errorf("%s: the gateway lists %+v", tc.rule, want.Spans)
			}
			request := between(0, time.Minute)
			wantClip, _, err := cut(t, r.store(), request)
			r.check(err)
			for _, store := range []archive.Store{archive.Dir(uploaded), r.store()} {
				reader := archive.Unrevoked(store, func() *revocation.List { return list })
				if got := testkit.Must(archive.List(t.Context(), reader, name, dusk, dusk.Add(time.Minute), dusk)); !reflect.DeepEqual(got, want) {
					t.Errorf("%s: it lists %+v\nwant     %+v", tc.rule, got, want)
				}
				if got, _, err := cut(t, reader, request); err != nil || got != wantClip {
					t.Errorf("%s: its clip is %+v, %v; want %+v", tc.rule, got, err, wantClip)
				}
			}
		})
	}
}

func TestOfADamagedPieceThatWasOpenAtItsRevocationOnlyWhatPlaysIsListed(t *testing.T) {
	t.Parallel()
	const stolen = name + "-1a7k3m9qx"
	v := plain()
	synctest.Test(t, func(t *testing.T) {
		a, r := startAtDusk(t)
		a.Close()
		fleet := testkit.Must(StartFleet(r.Config))
		pilot := testkit.Must(fleet.ConnectByKey(name, stolen, nil))
		for _, u := range v.units {
			u.Arrived = time.Now()
			pilot.Unit(source.ID{Connection: 1}, u)
			time.Sleep(frame)
		}
		r.check(fleet.Close())
		store := archive.Dir(r.Dir)
		var open archive.Piece
		for p := range store.Pieces(t.Context(), name, dusk) {
			if p.Start.Before(dusk.Add(15 * second)) {
				open = p
			}
		}
		list := revocation.Of(revocation.Entry{Kind: revocation.StreamKey, ID: stolen, At: dusk.Add(15 * second).Unix()})
		file := store.Path(name, open.Key())
		whole := testkit.Must(os.ReadFile(file))
		for tenths := range 10 {
			damaged := bytes.Clone(whole)
			damaged[len(whole)*tenths/10+100] ^= 1
			r.check(os.WriteFile(file, damaged, 0o600))
			reader := archive.Unrevoked(store, func() *revocation.List { return list })
			listed := testkit.Must(archive.List(t.Context(), reader, name, dusk, dusk.Add(time.Minute), dusk)).Spans
			end, sound := listed[len(listed)-1].To.Sub(dusk), archive.Salvage(damaged).Length
			if want := min(open.Start.Sub(dusk)+sound, 16*second); (end - want).Abs() > second {
				t.Errorf("with damage %d tenths into it, video is listed until %v; want %v", tenths, end, want)
			}
			if _, _, err := cut(t, reader, between(0, end)); err != nil {
				t.Errorf("with damage %d tenths into it, what is listed gives %v", tenths, err)
			}
		}
	})
}
