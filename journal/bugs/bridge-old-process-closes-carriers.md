# The exit of an upgraded bridge's old process broke chats in a full pool

**Found by** an independent test of the operator's tools.

**Symptom.** With relays or clients of 0.2.0 and users waiting, one or two of eight chats in the new process were reset after `pathfrost
upgrade`.

**Cause.** The old process closed each carrier 3 s after asking its relay to redial. One that cannot redial lost its match, and a waiting
user got the slot.

**Fix.** The old process stays while a carrier has an open channel, until `old_process_timeout` or a drain.

**Cost.** Such a process counts toward `max_old_processes` for longer.

**Test.** `TestOldProcessKeepsCarrierThatCannotRedial`.
