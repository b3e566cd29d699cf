package tun

// maxSendBytes is small, because the other end is the local kernel.
const maxSendBytes = 32 << 10

// bufferSizes holds the buffers of one TCP connection.
type bufferSizes struct {
	// receiveBytes is in the stack, and uploadBytes is what one read takes from it.
	receiveBytes, uploadBytes int
	// The send buffer follows the application's window, from minSendBytes to maxSendBytes, so that a paused download leaves little in it.
	minSendBytes int
}

func getHostBufferSizes() bufferSizes {
	return bufferSizes{receiveBytes: 128 << 10, uploadBytes: 8 << 10, minSendBytes: maxSendBytes}
}

// getPhoneBufferSizes lets hundreds of connections block within the memory of an iOS network extension.
func getPhoneBufferSizes() bufferSizes {
	return bufferSizes{receiveBytes: 10 << 10, uploadBytes: 2 << 10, minSendBytes: 2 << 10}
}

// resizeSendBuffer runs before each write.
func (c *localConn) resizeSendBuffer() {
	options := c.endpoint.SocketOptions()
	if size := int64(min(max(c.getWindow(), c.buffers.minSendBytes), maxSendBytes)); size != options.GetSendBufferSize() {
		options.SetSendBufferSize(size, true)
	}
}
