# A deny file or entry was silently without effect

**Found by** an independent test of the bridge.

**Symptom.** A file that was unreadable once was not read after `chown`, nor was a replacement of the same size and time. An entry with
U+200C or U+200D was accepted and denied nothing.

**Cause.** The file was read only when its time, size or mode changed. IDNA keeps joiners, so the entry became an `xn--` name.

**Fix.** The file is read every second, and applied when its content differs. An entry with joiners denies the name with them and without
them; refusing it would have stopped bridges whose file has one from starting.

**Cost.** One read of the file each second.

**Test.** `TestDenyFileIsAppliedWhateverItsMetadata`, `TestDenyListMapsPastedNamesAsABrowserDoes`.
