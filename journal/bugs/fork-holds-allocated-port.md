# A forked child held a port that the allocator had released

**Found by:** CI.

## How it showed
`TestNginxCarriesSealedSignaling/HTTP1` failed with "bind: address already in use" on a port from `PortAllocator`, while its
parallel sibling started processes.

## Cause
The allocator kept each port bound until its caller was ready. A child that another goroutine forks in that time has a copy of the
socket until it executes its program, so the port stays bound after `Close`.

## Failed attempt
Closing under `syscall.ForkLock` reduced failures from 15 to 4 of 1,500 binds. The kernel resumes the parent, which releases the
lock, before it closes the child's descriptors. The rest was accepted on the wrong guess that every node is a process, which binds
far later. Tests that run a server in their own process bind at once.

## Fix
No child ever gets the socket: the allocator opens and closes it within one hold of `ForkLock`. The other protocol's socket on the
same port already kept other allocators away. TCP and UDP ports now come from separate ranges, so one allocator's lock is never on
a port that another's node binds.

**Cost:** a program other than an allocator can take a port while the deployment is generated, as it always could afterwards.

## Test
`TestPortsCanBeBoundAtOnceWhileOtherGoroutinesFork` failed 53 of 60 runs before, and 0 of 130 after.
