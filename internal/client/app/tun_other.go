//go:build !linux

package app

import (
	"context"
	"errors"
	"log/slog"

	"pathfrost.org/pathfrost/client"
)

var errTUNUnsupported = errors.New("tun: only Linux is supported")

func prepareTUN(*client.Config) error { return errTUNUnsupported }

func serveTUN(context.Context, *client.Client, *slog.Logger) error { return errTUNUnsupported }

// ResetTUN has an effect only on Linux.
func ResetTUN() error { return errTUNUnsupported }
