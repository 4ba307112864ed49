package relay

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/cluster"
)

// ffmpeg -re makes up such a wait at a twentieth of its pace, and is withheld meanwhile.
func TestAStockEncodersAnswerDoesNotWaitForAPeerThatIsLongSilent(t *testing.T) {
	b := startBench(10)
	var asked []cluster.Question
	config := b.config
	config.Ask = func(q cluster.Question) { asked = append(asked, q) }
	b.Relay = New(b.now, config, b, b)
	for range 15 {
		b.run(time.Second)
		failed := asked
		asked = nil
		for _, q := range failed {
			b.cluster.Answered(b.now, cluster.Answer{Question: q})
		}
	}
	round, began := b.AuditCamera(b.now, "cam"), b.now
	for ; b.now.Sub(began) < time.Second; b.run(10 * ms) {
		select {
		case <-round.Done():
			if waited := b.now.Sub(began); waited > 100*ms {
				t.Errorf("the answer waited for %v", waited)
			}
			return
		default:
		}
	}
	t.Error("the round does not end")
}
