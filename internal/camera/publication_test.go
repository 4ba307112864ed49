package camera

import (
	"context"
	"log/slog"
	"testing"

	"github.com/steadycast/steadycast/client"
)

func TestARestartedPublicationGivesItsOldPublisherNothing(t *testing.T) {
	followed := make(chan *client.Publisher, 2)
	p := Publication{Start: func(context.Context) (*client.Publisher, error) {
		return client.Publish(client.PublishConfig{Relays: []string{"http://" + freeAddress()}, Camera: "drone", Layers: 1})
	}}
	background(t, func(ctx context.Context) {
		p.Run(ctx, slog.New(slog.DiscardHandler), func(publisher *client.Publisher) error {
			followed <- publisher
			select {
			case <-publisher.Done():
			case <-ctx.Done():
			}
			return nil
		})
	})
	first := <-followed
	if p.Restart(); p.Publisher() == first || <-followed == first || p.Publisher() == nil {
		t.Error("it has not gone on with another")
	}
}
