# The page's switch ignored `share_address`

**Found by** an independent tester of leaks.

**Symptom.** `share_address` named a hotspot. The switch opened both ports on the network of the default route, which the user had excluded, in 3 of 3 runs.

**Cause.** Only the setting `share` passed that address. The switch sends none while sharing is off.

**Fix.** The address is an option of the service, and applies to every start that names none. If that network is absent, sharing stays off. The user can still select another one on the page.

**Test.** `TestStatusPageSharesOnTheConfiguredNetworkAndReportsAnUnsavedPassword`, in Chromium.
