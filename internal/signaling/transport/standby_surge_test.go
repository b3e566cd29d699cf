package transport

import (
	"errors"
	"io"
	"net/http"
	"testing"
	"time"

	"pathfrost.org/pathfrost/internal/signaling"
	"pathfrost.org/pathfrost/internal/transport/carrier/standby"
	"pathfrost.org/pathfrost/test/testutil/require"
)

func refuseForSurge(writer http.ResponseWriter, request *http.Request) {
	body, _ := io.ReadAll(request.Body)
	message, _ := standby.ParseRequest(body)
	_, _ = writer.Write(standby.ResponseMessage{CarrierTag: message.CarrierID.GetTag(), Status: standby.StatusRefused, RetryAfter: signaling.MaxDeferral}.Marshal())
}

func TestNewcomerAsksOneFrontInASurgeAndAnotherNextTime(t *testing.T) {
	runWithStandbyFronts(t, "h2", func(t *testing.T, transport *Transport, first, second *testFront) {
		first.setHandler(refuseForSurge)
		refused, isRefused := errors.AsType[*standby.RefusedError](echoDatagram(transport.OpenStandby(t.Context(), standby.Request{})))
		if !isRefused || refused.RetryAfter > signaling.GetMaxDeferral(0) {
			t.Fatalf("the refusal is %v, expected a hint of at most %v", refused, signaling.GetMaxDeferral(0))
		}
		expectCount(t, "connections to the second front", &second.dialCount, 0)
		time.Sleep(refused.RetryAfter)
		require.NoError(t, echoDatagram(transport.OpenStandby(t.Context(), standby.Request{})))
	})
}

func TestUserOfALostBridgeAsksFurtherFrontsInASurge(t *testing.T) {
	runWithStandbyFronts(t, "h2", func(t *testing.T, transport *Transport, first, _ *testFront) {
		first.setHandler(refuseForSurge)
		require.NoError(t, echoDatagram(transport.OpenStandby(t.Context(), standby.Request{AvoidedBridges: []string{"bridge-1"}})))
	})
}
