// Package web embeds the static files of the volunteer page.
package web

import "embed"

// Files holds the directory site. It includes site/core only if
// `go generate ./internal/web` ran before the build.
//
//go:embed site
var Files embed.FS
