package rendezvous

import (
	"context"

	"pathfrost.org/pathfrost/internal/transport/carrier"
	"pathfrost.org/pathfrost/internal/transport/carrier/standby"
)

// StandbyConn is a carrier through a front. *standby.Conn documents its methods and errors.
type StandbyConn interface {
	carrier.Conn
	IsBridgeSilent() bool
	GetFront() standby.Front
	CheckFront()
	IsFrontLate() bool
	SetReceiveRate(rate float64)
	NeedsSpare(rate float64) bool
}

// OpenStandby does not block. It returns standby.ErrUnavailable if the operator has turned the
// standby off, or if Config.Transport replaces the fronts.
func (d *Dialer) OpenStandby(ctx context.Context, request standby.Request) (StandbyConn, error) {
	if d.config.Transport != nil || d.config.Store.Current().Switches.DisableStandby {
		return nil, standby.ErrUnavailable
	}
	request.OnFrontLate = d.selector.SuspectPrimary
	return meteredStandby{d.fronts.OpenStandby(ctx, request), &d.usage}, nil
}

type meteredStandby struct {
	*standby.Conn
	usage *Usage
}

func (c meteredStandby) ReadDatagrams() ([][]byte, error) {
	datagrams, err := c.Conn.ReadDatagrams()
	c.usage.BytesReceived.Add(sumSizes(datagrams))
	return datagrams, err
}

func (c meteredStandby) WriteDatagrams(datagrams [][]byte) error {
	c.usage.BytesSent.Add(sumSizes(datagrams))
	return c.Conn.WriteDatagrams(datagrams)
}

func sumSizes(datagrams [][]byte) (size int64) {
	for _, datagram := range datagrams {
		size += int64(len(datagram))
	}
	return size
}
