package client

import "pathfrost.org/pathfrost/internal/netutil/splice/tuning"

// FlushLog waits until Config.Logger has received the queued records.
func (c *Client) FlushLog() { c.logQueue.Flush() }

// RedirectReaderLevel passes the levels that c measures to setLevel. It must precede the first read.
func (c *Conn) RedirectReaderLevel(setLevel func(int)) {
	c.level.meter = tuning.NewReaderMeter(nil, setLevel)
}
