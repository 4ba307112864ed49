package gateway

import (
	"testing"

	"github.com/steadycast/steadycast/internal/camera/transcode"
	"github.com/steadycast/steadycast/internal/camera/transcode/link"
)

func TestAHelperGivesOutNoMoreThanItsPlanAndAStandbyOnlyWhatIsSpare(t *testing.T) {
	g := &Gateway{config: Config{Cores: 2.5}, guests: map[*guest]struct{}{}} // so it plans for 2
	first, second, standby := g.takeGuest(), g.takeGuest(), g.takeGuest()
	for _, step := range []struct {
		rule    string
		guest   link.Guest
		standby bool
		cores   float64
		granted bool
	}{
		{"a camera fits", first, false, 1, true},
		{"it cannot grow beyond the plan", first, false, 2.25, false},
		{"a standby fits", standby, true, 0.5, true},
		{"another does not", second, true, 0.75, false},
		{"a camera may have a standby's cores", second, false, 0.75, true},
		{"that standby then cannot take over", standby, false, 1, false},
		{"fewer cores are always granted", first, false, 0, true},
		{"now it can", standby, false, 1, true},
	} {
		step.guest.Standby(step.standby)
		if granted := step.guest.Transcoder.(transcode.Local).Reserve(step.cores); granted != step.granted {
			t.Errorf("%s: granted is %v", step.rule, granted)
		}
	}
}

func TestAGatewayWhoseCoresAreTakenAdmitsPilotsWhileAHelperHasRoom(t *testing.T) {
	busy := room{cores: 2, usual: 1, pilots: 3, watched: 1, resting: 0.05, decoding: 1.5}
	crowded := room{cores: 0.5, usual: 1, pilots: 16, resting: 0.4}
	for _, tc := range []struct {
		rule   string
		room   room
		helper float64
		want   error
	}{
		{"alone", busy, 0, errFull},
		{"its helper has too little", busy, 0.9, errFull},
		{"its helper has room", busy, 1, nil},
		{"it cannot even read another", crowded, 8, errFull},
	} {
		if got := tc.room.forPilotWith("srt", tc.helper); got != tc.want {
			t.Errorf("%s: %v", tc.rule, got)
		}
	}
}
