# `check` failed every nginx front of a deployment with cells

**Found by** an independent tester of [an earlier fix](tools-report-false-success.md), 2 of 2, with `deploy/nginx/front.conf`. The release passed.

**Symptom.** Both routes failed with "no broker of the cells [1] answered any of 84 requests".

**Cause.** The new test expected every front to reach every cell. An nginx front lists one cell, as the documents tell the operator.

**Fix.** A route through an `external` front is exempt from that test.

**Test.** `TestRouteCheckNeedsEveryCellAndFitsItsTimeoutFromAfar`.
