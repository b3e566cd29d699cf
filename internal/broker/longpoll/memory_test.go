package longpoll

import (
	"net"
	"testing"

	"pathfrost.org/pathfrost/internal/netutil/memorybudget"
	"pathfrost.org/pathfrost/test/testutil/fulltier"
	"pathfrost.org/pathfrost/test/testutil/require"
	"pathfrost.org/pathfrost/test/testutil/stalledpeer"
)

func TestMemoryStaysWithinBudget(t *testing.T) {
	fulltier.Require(t)
	for _, workload := range stalledpeer.ListWorkloads(testPath) {
		t.Run(workload.Name, func(t *testing.T) {
			listener, err := net.Listen("tcp", "127.0.0.1:0")
			require.NoError(t, err)
			results := make(chan error)
			go func() {
				results <- Serve(t.Context(), listener, Options{Handler: testHandler{}, Paths: []string{testPath}, MaxBodySize: testMaxBody, MemoryBudget: memorybudget.New(stalledpeer.Budget)})
			}()
			t.Cleanup(func() { require.NoError(t, <-results) })
			workload.CheckMemory(t, func() (net.Conn, error) { return net.Dial("tcp", listener.Addr().String()) })
		})
	}
}
