package cluster

// StallDisk blocks every save until resume is called.
func (m *Member) StallDisk() (resume func()) {
	m.storage.mutex.Lock()
	return m.storage.mutex.Unlock
}
