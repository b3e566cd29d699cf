package main

import (
	"pathfrost.org/pathfrost/internal/bridge"
	"pathfrost.org/pathfrost/internal/broker"
	"pathfrost.org/pathfrost/internal/client/app"
	"pathfrost.org/pathfrost/internal/front"
	"pathfrost.org/pathfrost/internal/front/gateway"
	"pathfrost.org/pathfrost/internal/probe"
	"pathfrost.org/pathfrost/internal/relay/native"
	"pathfrost.org/pathfrost/internal/web"
)

// getDefaultsByRole returns the configuration of every role that deployment.toml can set keys for.
func getDefaultsByRole() map[string]any {
	return map[string]any{
		"bridge": bridge.DefaultConfig(), "broker": broker.DefaultConfig(), "client": app.DefaultConfig(), "front": front.DefaultConfig(),
		"gateway": gateway.DefaultConfig(), "probe": probe.DefaultConfig(), "relay": native.DefaultConfig(), "web": web.DefaultConfig(),
	}
}
