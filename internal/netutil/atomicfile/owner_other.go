//go:build !unix

package atomicfile

import "os"

// On Windows a new file or directory inherits its parent's access list.

func inheritOwner(*os.File) {}

func inheritDirectoryOwner(string) {}
