// Command pathfrost-relay is `pathfrost relay` alone, for routers with little storage and memory.
package main

import "pathfrost.org/pathfrost/cmd/internal/role"

// version is set by the linker in release builds.
var version = "development"

func main() {
	root := role.NewRelayCommand("pathfrost-relay")
	root.Version = version
	role.Execute(root)
}
