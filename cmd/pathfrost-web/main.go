//go:build js && wasm

// Command pathfrost-web is the relay for web pages. `go generate ./internal/web` builds it.
package main

func main() {}
