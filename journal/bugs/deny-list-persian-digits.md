# A deny list address with Persian digits denied nothing

**Found by** an independent test of the operator's tools.

**Symptom.** With `deny_list = ["۱۲۷.۰.۲۰.۱"]`, `publish` succeeded and streams still reached 127.0.20.1.

**Cause.** IDNA does not map these digits to ASCII, so the entry became an `xn--` domain.

**Fix.** Persian and Arabic digits and U+066B are mapped to ASCII when an entry is parsed as an address or prefix. Domains are unchanged.
Refusing the entry would have stopped bridges whose list has one from starting.

For mistyped addresses, see [the entries that were ignored](deny-list-ignored-entries.md).

**Cost.** Such an entry in an existing list takes effect at the upgrade. Older bridges ignore such an IPv4 address, and refuse a list with
such a prefix or IPv6 address. An independent test of upgrades showed that this includes a bridge's old process of 0.3.1: it keeps its previous list, so no new rule resets its streams,
while `publish` and `check` exit with 0. That process cannot be changed, so the changelog's upgrade step is to use such digits only once `old_processes` is 0.

**Test.** `TestDenyListReadsAddressesWithPersianAndArabicDigits`, `TestDenyListKeepsPersianDigitsInDomains`.
