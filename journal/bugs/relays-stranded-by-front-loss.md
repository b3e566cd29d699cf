# The loss of one front stranded every relay

**Found by** an independent test of deployments.

**Symptom.** With the example's `relay_url`, both fronts sent relays to one host. After its loss no relay polled again, whatever was published. If it was seized and dropped from the file, the new directory still sent every relay to it.

**Cause.** Relays learned a directory only through a `relay_url`.

**Fix.** A relay that reaches none asks the fronts' own URLs for the directory, at intervals that grow from 30 s to 5 minutes. Polling through those URLs was rejected, because a CDN charges for each request. A page cannot do this at a front that needs domain fronting.

`publish` refuses to remove a front that an origin's `relay_url` names. A front no longer orders a certificate for a `relay_url` that is another front's `url`.

**Test.** `TestRelayLearnsANewRelayURLThroughTheClientsFront`, `TestRelayURLOfADroppedFrontIsRefused`, `TestFrontOrdersNoCertificateForAnotherFrontsName`.
