//go:build !linux

package cputime

import "time"

// Read counts one whole core.
func Read() time.Duration { return time.Duration(time.Now().UnixNano()) }
