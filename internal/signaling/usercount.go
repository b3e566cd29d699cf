package signaling

// StageDailyUser is not a step of connecting. A StageCount with it counts one user.
const StageDailyUser CountedStage = 0x80

// CountDailyUser makes the next offer report one user. A client calls it once a day, so
// that the brokers can count users without recognizing any.
func (c *Client) CountDailyUser() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.addStageCount(newStageCount(StageDailyUser, 0, true))
}
