package splice

import "syscall"

type socketHandle = syscall.Handle
