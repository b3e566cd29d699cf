# A broker test killed a drained node before its response had left

**Found by** repeating every test under CPU load.

**Symptom.** `TestDrainingNodeFinishesItsOffers` got its match after 600 ms, with a limit of 500 ms, in 1 of 2,000 runs with 32 threads.

**Cause.** The test was wrong. The answer and the end of the drain fall on one instant of the fake clock, and the harness drops the responses of a
killed node. A real node delivers them, because `longpoll.Serve` closes its connections 50 ms later.

**Fix.** The test calls `synctest.Wait` between the drain and the kill, which takes no fake time. It then passed 2,000 of 2,000 runs. With yields
inserted to force the order, it failed 32 of 40 runs before, and 0 of 40 after.
