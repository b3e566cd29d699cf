package splice

import "syscall"

type socketHandle = syscall.Handle

// socketErrorOption is SO_ERROR, which package syscall lacks on Windows.
const socketErrorOption = 0x1007
