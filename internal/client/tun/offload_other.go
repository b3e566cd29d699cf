//go:build !linux

package tun

import (
	"errors"

	"gvisor.dev/gvisor/pkg/tcpip/stack"
)

// enableOffload does nothing, because only Linux has offloads.
func (*deviceLink) enableOffload() {}

func (*deviceLink) writeOffloaded(*stack.PacketBuffer, []byte) error { return errors.ErrUnsupported }

func (*deviceLink) readOffloaded() error { return errors.ErrUnsupported }
