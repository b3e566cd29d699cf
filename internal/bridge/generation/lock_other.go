//go:build !unix

package generation

import "os"

// These systems have no upgrades, so no other generation can be running.

func createLockedFile(string) (*os.File, error) { return os.Open(os.DevNull) }

func isFileAtPath(*os.File, string) bool { return true }

func isFileLocked(*os.File) (bool, error) { return false, nil }
