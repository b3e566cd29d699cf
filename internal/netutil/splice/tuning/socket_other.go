//go:build !linux

package tuning

import (
	"net"
	"time"
)

const smallPacketUnsentLimit = maxUnsentBytes

func limitReceiveBuffer(*net.TCPConn, int) int { return 0 }

func lockReceiveBuffer(uintptr, int) {}

func unlockReceiveBuffer(uintptr) {}

func countReceiveMemory(uintptr) int { return 0 }

func countUnreadBytes(uintptr) int { return 0 }

func hasReceivedOutOfOrder(uintptr) bool { return false }

func getMinRoundTrip(*net.TCPConn) time.Duration { return 0 }

func growReceiveWindow(*net.TCPConn, int) {}

func getRoundTrip(*net.TCPConn) time.Duration { return 0 }

func writeSmallPackets(socket *net.TCPConn, data []byte) (int, error) { return socket.Write(data) }

func growSendBuffer(*net.TCPConn, int) {}

// LimitSegmentSize does nothing outside Linux.
func LimitSegmentSize(uintptr) error { return nil }

// LimitWindowScale does nothing outside Linux.
func LimitWindowScale(uintptr) error { return nil }
