package player

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/media"
)

func TestAPictureThatIsInTimeOnlyByCreditMovesButIsNotLive(t *testing.T) {
	const judged = 280 * ms
	for credit, live := range map[time.Duration]bool{0: true, 10 * ms: true, 150 * ms: false} {
		o := newOnlooker()
		for range 300 {
			o.wait(30 * ms)
			o.cadence.note(media.Frame{Timestamp: o.cadence.stamp.Add(30 * ms), Keyframe: !o.cadence.begun})
			if !o.draw(o.now, int64(o.now)+1, o.now.Add(-judged), o.now, credit) || o.live() && !live {
				t.Fatalf("with %v of credit, a frame was dropped or called live", credit)
			}
		}
		if stated := o.now.Sub(o.captured); stated != judged+credit || o.live() != live || o.now > o.motion.until {
			t.Errorf("with %v of credit: %v old, live %v, moving %v", credit, stated, o.live(), o.now <= o.motion.until)
		}
	}
}
