// Package web embeds the static files of the volunteer page and the browser extension.
package web

import "embed"

// Files holds the directories site and extension. It includes site/core only if
// `go generate ./internal/web` ran before the build.
//
//go:embed site all:extension
var Files embed.FS

// Parts defines the templates that the HTML files in Files use.
//
//go:embed parts.html
var Parts string
