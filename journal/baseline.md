# Baseline

Commit `627bea0` is the first on which the whole job was shown to work: `pathfrost demo` serves 50 MB byte-exact while every
relay is killed, and the process tests pass 21 relay changes across 20 bridge nodes, both outage windows, killed owners and
clients, and a tampering relay. Later versions were measured against it, and are now measured against the first release:

    git worktree add ../baseline 1930bb9 && make -C ../baseline build
    bin/pathfrost-lab run lab/scenarios/good.yaml --binary ../baseline/bin/pathfrost

That command once failed with "manifest.bin: directory: payload is malformed": the lab wrote the deployment with its own
code, in a newer format than the binary could read. The lab now runs the given binary's `init`, and launches browser
relays with the `pathfrost-lab` beside it. It supports the first release, `1930bb9`, and every later commit, so that
release is the baseline now; `627bea0` is not supported.

`627bea0` is not a naive starting point. The session layer was written with spares, striping and reinjection from the first commit,
so the baseline already has untuned versions of them.

Two faults showed in the first run of the process tests on it:
- A client whose owner was revoked kept its session, because the seized owner does not pass on the directory that revokes it
  and nothing else made the client ask a broker.
- A rolling restart of three bridges took over three minutes, although every stream lasted under a second.
