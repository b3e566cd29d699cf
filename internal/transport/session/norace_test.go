//go:build !race

package session

const defaultScheduleCount = 3000
