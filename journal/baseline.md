# Baseline

Commit `627bea0` is the first on which the whole job was shown to work: `pathfrost demo` serves 50 MB byte-exact while every
relay is killed, and the process tests pass 21 relay changes across 20 bridge nodes, both outage windows, killed owners and
clients, and a tampering relay. Later versions are measured against it:

    git worktree add ../baseline 627bea0 && make -C ../baseline build
    bin/pathfrost-lab run lab/scenarios/good.yaml --binary ../baseline/bin/pathfrost

It is not a naive starting point. The session layer was written with spares, striping and reinjection from the first commit,
so the baseline already has untuned versions of them.

Two faults showed in the first run of the process tests on it:
- A client whose owner was revoked kept its session, because the seized owner does not pass on the directory that revokes it
  and nothing else made the client ask a broker.
- A rolling restart of three bridges took over three minutes, although every stream lasted under a second.
