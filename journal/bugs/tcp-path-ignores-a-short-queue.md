# Open: a path over TCP does not yield at a volunteer's short queue

**Symptom.** On a 5 Mbit/s uplink with a queue of 25 ms, the volunteer's CUBIC upload keeps 25-29% beside a download over TCP (four runs; the target is 60%). With a queue of 100 ms it keeps over 80%.

```sh
bin/pathfrost-lab run lab/scenarios/bench/tcp/volunteer-upload.yaml --set relays.0.link.queue=25ms --set clients.0.traffic.0.start=12s
```

**Cause.** The relay's kernel repairs the overflow, so the session sees no loss. The queue shows as 0-22 ms in the reverse direction, and an ordered path takes 15 ms for noise.
The forward delay is 200-500 ms, but that is the relay's send buffer, which a full link of the user fills too.

**Tried.** [A lower noise](../tcp-carrier.md#the-volunteers-own-upload) cost a download on a lossy link up to a third of its rate.
Clients with working UDP [no longer move to TCP](../pausing-and-narrow-links.md#a-trial-took-a-volunteers-uplink) in this case.

**Test.** None. The simulated TCP hop has no congestion window.
