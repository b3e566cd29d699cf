//go:build js && wasm

// Command pathfrost-web is the relay for web pages. `go generate ./internal/web` builds it.
package main

import "pathfrost.org/pathfrost/internal/relay/wasm"

func main() { wasm.Serve() }
