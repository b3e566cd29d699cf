package exit

import (
	"context"
	"crypto/rand"
	"errors"
	"strings"

	"github.com/miekg/dns"

	"pathfrost.org/pathfrost/internal/cluster/resolver"
	"pathfrost.org/pathfrost/internal/transport/egress"
)

// UsesNameServers reports whether any lookup has gone to the name servers.
func (e *Exit) UsesNameServers() bool { return e.hasQueried.Load() }

// ProbeNameServers reports whether the name servers can deny a random name before ctx ends.
// No user chooses that name. Users can use up sockets, so a lack of them is no failure.
func (e *Exit) ProbeNameServers(ctx context.Context) bool {
	err := e.resolveType(ctx, strings.ToLower(rand.Text())+resolver.ProbeZone, dns.TypeA).Err
	return err == nil || egress.IsNotFound(err) || errors.Is(err, ErrResourceLimit)
}
