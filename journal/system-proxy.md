# The system's proxy settings

**Problem.** Signaling should work wherever a browser's HTTPS does. People who double-click the program have no `HTTPS_PROXY`.

| Option | Result |
|---|---|
| `github.com/mattn/go-ieproxy` | Covers PAC files. It needs cgo on macOS, which the static builds lack, and has nothing for GNOME. With automatic detection on, it makes a blocking WinHTTP call for every URL. Read, not run |
| Read the manual proxy from the registry, `scutil` and `gsettings` | Chosen: three small parsers |
| Evaluate PAC files | Needs a JavaScript engine. Not built |

A loopback proxy is ignored. Users point the system at Pathfrost's own port, and signaling through the tunnel fails exactly when a new relay is needed.
The exception lists are not read, because the proxy is tried only after direct connections.

GNOME is tested with the real `gsettings`. The registry was tried under Wine. The macOS parser has only seen a sample that was typed for its test.
