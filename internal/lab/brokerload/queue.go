package brokerload

import (
	"context"
	"net/http"
	"sync"

	"pathfrost.org/pathfrost/internal/front/queue"
	"pathfrost.org/pathfrost/internal/front/upstream"
	"pathfrost.org/pathfrost/internal/signaling"
)

// queueingSender defers offers as "pathfrost front" does.
type queueingSender struct {
	brokers sender
	queue   *queue.Queue
}

// startFrontStandIn also has brokers follow the broker table.
func startFrontStandIn(brokers *upstream.Balancer) (_ sender, stop func()) {
	started := queueingSender{brokers, queue.New()}
	ctx, cancel := context.WithCancel(context.Background())
	var worker sync.WaitGroup
	worker.Go(func() { brokers.FollowBrokerTable(ctx, "", "") })
	worker.Go(func() { started.queue.Run(ctx, brokers) })
	return started, func() {
		cancel()
		worker.Wait()
	}
}

func (s queueingSender) Send(ctx context.Context, request upstream.Request) (*upstream.Response, error) {
	envelope, _ := signaling.ParseEnvelope(request.Body) // The zero value is never deferred.
	if reply := s.queue.DeferOffer(&envelope, request.ClientAddress); reply != nil {
		return &upstream.Response{StatusCode: http.StatusOK, Body: reply}, nil
	}
	return s.brokers.Send(ctx, request)
}
