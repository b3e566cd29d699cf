//go:build !unix

package openfiles

func getSystemLimit() int { return maxLimit }
