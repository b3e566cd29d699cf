package browser

import (
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
)

// listEnvironmentVariables returns what both browsers get beyond the user's environment.
func listEnvironmentVariables(profileDirectory string, proxy netip.AddrPort) []string {
	variables := []string{
		// The time zone tells a site the user's country.
		"TZ=UTC",
		// Firefox's crash reporter is a separate program that ignores the profile's proxy.
		"MOZ_CRASHREPORTER_DISABLE=1",
		// Locking this preference, which user.js cannot do, disables the download directory in Firefox's settings.
		// browser.download.dir stays unlocked, because a Firefox with another profile can inherit this variable.
		// Without sticky, that Firefox would delete its user's value of 2 from prefs.js, as equal to the default.
		`MOZ_DEFAULT_PREFS=pref("browser.download.folderList", 2, locked, sticky);`,
		"BREAKPAD_DUMP_LOCATION=" + filepath.Join(profileDirectory, crashDirectoryName),
		"XDG_CACHE_HOME=" + filepath.Join(profileDirectory, cacheDirectoryName),
		"no_proxy=", "NO_PROXY=",
	}
	// These reach the programs that a browser starts, such as a Firefox with another profile.
	for _, name := range []string{"http_proxy", "https_proxy", "all_proxy", "HTTP_PROXY", "HTTPS_PROXY", "ALL_PROXY"} {
		variables = append(variables, name+"=http://"+proxy.String())
	}
	return variables
}

func listChromiumArguments(profileDirectory string, proxy netip.AddrPort) []string {
	arguments := []string{
		"--user-data-dir=" + profileDirectory,
		"--disk-cache-dir=" + filepath.Join(profileDirectory, cacheDirectoryName),
		"--proxy-server=socks5://" + proxy.String(),
		// Loopback and link-local addresses otherwise bypass the proxy.
		"--proxy-bypass-list=<-loopback>",
		// With the older spelling, ~NOTFOUND, a page can make WebRTC ask for that name by mDNS.
		"--host-resolver-rules=MAP * ^NOTFOUND, EXCLUDE " + proxy.Addr().String(),
		// Chrome reads the first flag, and the headless shell and older versions the second.
		"--webrtc-ip-handling-policy=disable_non_proxied_udp",
		"--force-webrtc-ip-handling-policy=disable_non_proxied_udp",
		// Both use multicast. WebRTC has no local address left to hide.
		"--disable-features=MediaRouter,WebRtcHideLocalIpsWithMdns",
		// Edge reads only the second flag.
		"--incognito", "--inprivate",
		"--no-first-run", "--no-default-browser-check",
	}
	if os.Geteuid() == 0 {
		arguments = append(arguments, "--no-sandbox") // Chromium refuses to start as root otherwise.
	}
	return arguments
}

func formatFirefoxPreferences(proxy netip.AddrPort) []byte {
	return fmt.Appendf(nil, `// Pathfrost writes this file each time that it starts the browser.
user_pref("network.proxy.type", 1);
user_pref("network.proxy.socks", %q);
user_pref("network.proxy.socks_port", %d);
user_pref("network.proxy.socks_version", 5);
user_pref("network.proxy.socks5_remote_dns", true);
user_pref("network.proxy.socks_remote_dns", true);
user_pref("network.proxy.no_proxies_on", "");
user_pref("network.proxy.allow_hijacking_localhost", true);
// Firefox's own requests otherwise go direct when the proxy fails.
user_pref("network.proxy.failover_direct", false);
user_pref("network.proxy.allow_bypass", false);
// The ping sender and the updaters are separate programs that ignore these settings.
user_pref("datareporting.policy.dataSubmissionEnabled", false);
user_pref("datareporting.healthreport.uploadEnabled", false);
user_pref("toolkit.telemetry.shutdownPingSender.enabled", false);
user_pref("toolkit.telemetry.firstShutdownPing.enabled", false);
user_pref("app.update.BITS.enabled", false);
user_pref("app.update.background.scheduling.enabled", false);
// The Profiles menu and the offers to refresh Firefox lead to a profile without these settings.
user_pref("browser.profiles.enabled", false);
user_pref("browser.disableResetPrompt", true);
user_pref("toolkit.startup.max_resumed_crashes", -1);
user_pref("network.dns.disabled", true);
user_pref("network.trr.mode", 5);
user_pref("network.http.http3.enable", false);
user_pref("network.webtransport.enabled", false);
user_pref("network.captive-portal-service.enabled", false);
user_pref("network.connectivity-service.enabled", false);
user_pref("media.peerconnection.enabled", false);
// These hide the time zone on every system.
user_pref("privacy.fingerprintingProtection", true);
user_pref("privacy.fingerprintingProtection.overrides", "+JSDateTimeUTC");
user_pref("browser.privatebrowsing.autostart", true);
// In private windows these store the origin's name on disk, where a crash leaves it.
user_pref("dom.indexedDB.privateBrowsing.enabled", false);
user_pref("dom.cache.privateBrowsing.enabled", false);
user_pref("dom.serviceWorkers.privateBrowsing.enabled", false);
// Another program that handles a URL does not use the proxy.
user_pref("network.protocol-handler.external-default", false);
user_pref("network.protocol-handler.external.mailto", false);
user_pref("network.protocol-handler.external.ms-windows-store", false);
// A page can otherwise save files in the user's download directory without a click.
user_pref("browser.download.always_ask_before_handling_new_types", true);
user_pref("browser.download.open_pdf_attachments_inline", true);
user_pref("browser.shell.checkDefaultBrowser", false);
`, proxy.Addr().String(), proxy.Port())
}

// appendFirefoxDownloadDirectory makes downloads start in the profile's temporary directory without TMPDIR.
// A program that Firefox starts would inherit TMPDIR, and removeTemporaryFiles would delete its files.
func appendFirefoxDownloadDirectory(preferences []byte, profileDirectory string) []byte {
	// Firefox does not accept every escape sequence of %q.
	escaper := strings.NewReplacer(`\`, `\\`, `"`, `\"`)
	return fmt.Appendf(preferences, `user_pref("browser.download.start_downloads_in_tmp_dir", false);
user_pref("browser.download.folderList", 2);
user_pref("browser.download.dir", "%s");
// Another program would propose browser.download.dir for a saved copy, where the user would not find it.
user_pref("browser.download.forbid_open_with", true);
// These keep saved files and screenshots out of browser.download.dir.
user_pref("browser.download.useDownloadDir", false);
user_pref("browser.download.lastDir", "%s");
user_pref("browser.screenshots.folderList", 1);
`, escaper.Replace(filepath.Join(profileDirectory, temporaryDirectoryName)), escaper.Replace(findSaveDirectory()))
}
