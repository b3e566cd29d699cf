# `add-bridge`, `status` and `check` reported success for what did not work

**Found by** an independent tester of the operator's tools, each 2 of 2.

| Symptom | Cause | Fix |
|---|---|---|
| `add-bridge` said "installed and started" for a bridge that could not start. `--replace` had deleted its `deny_list_file` with the old directory | `systemctl` returns once it has forked | The command refuses a host that lacks a named file before it publishes, keeps such files, and waits until the bridge answers at its `link_address`, also when repeated |
| `status` exited 0 while no front ran | It asked fronts only about the standby, and ignored the result | It sends a request through each front, and fails if none reaches a broker. The standby's path would not do, since a front may lack it |
| `check` passed a front that reached no broker of one cell | It only listed the brokers that answered | It asks on, up to 14 requests for each broker, and fails for a silent cell |
| `check` failed a healthy front with 12 brokers at a round trip of 300 ms | 120 requests in sequence | One concurrent request for every three brokers. More would let one stalled broker fail several |
| By reading, a new unit was not in force after an update of the package | `postinst` had no `daemon-reload` | It has one. No test runs systemd |

**Tests.** `TestAddBridgeSucceedsOnlyOnceTheBridgeRunsWithItsFiles`, `TestStatusFailsUnlessAFrontReachesABroker`, `TestRouteCheckNeedsEveryCellAndFitsItsTimeoutFromAfar`.

**Cost.** `add-bridge` needs to reach the new `link_address`, and `status` a front.
