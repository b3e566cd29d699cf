//go:build lab

package deployment_test

import (
	"fmt"
	"net/http"
	"testing"
)

// downloadDirectoryScript runs `pathfrost browser` with an AutoConfig script that selects a directory as the Settings
// page does, whose control is disabled if browser.download.folderList is locked. /etc is the overlay of browserEnvironment.
// It waits for the unaccepted download, and lists its files outside the state directory.
const downloadDirectoryScript = `host=$1 site=$2
(cd "$host"; cp --parents .config/pathfrost/client/proxy-*.json ~)
mkdir -p ~/selected /run/autoconfig
cat > /etc/firefox-esr/autoconfig.js <<PREFERENCES
pref("general.config.filename", "select-directory.js");
pref("general.config.obscure_value", 0);
pref("general.config.sandbox_enabled", false);
PREFERENCES
cat > /run/autoconfig/select-directory.js <<SCRIPT
// Firefox skips the first line.
Services.obs.addObserver(() => {
	if (!Services.prefs.prefIsLocked("browser.download.folderList")) Services.prefs.setStringPref("browser.download.dir", "$HOME/selected");
	const marker = Components.classes["@mozilla.org/file/local;1"].createInstance(Components.interfaces.nsIFile);
	marker.initWithPath("$host/selection-attempted");
	marker.create(marker.NORMAL_FILE_TYPE, 0o600);
}, "final-ui-startup");
SCRIPT
mount -t overlay -o lowerdir=/run/autoconfig:/usr/lib/firefox-esr none /usr/lib/firefox-esr || exit
pathfrost browser --browser firefox "https://$site/frame" &
until find . -name '*.part' > "$host/downloads"; test -s "$host/downloads"; do sleep 0.1; done
grep -v '^./.config/pathfrost/client/' "$host/downloads" > "$host/external-downloads"
touch "$host/listed"
exec sleep 600
`

func TestUnsavedDownloadStaysInTheProfileAfterASettingsChange(t *testing.T) {
	t.Parallel()
	s, _ := startServiceWithRelay(t)
	s.originRoutes.HandleFunc("/frame", func(writer http.ResponseWriter, _ *http.Request) {
		fmt.Fprint(writer, `<!doctype html><iframe src="/attachment"></iframe>`)
	})
	s.originRoutes.HandleFunc("/attachment", func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Content-Type", "application/octet-stream")
		writer.Header().Set("Content-Disposition", "attachment")
		fmt.Fprint(writer, originName)
	})
	user := s.addHomeHost(t, "firefox")
	user.startClient(t, "--max-matches 1 "+s.readLink(t))
	user.waitForLog(t, "Connected.")
	user.runScript(t, "cat > download.sh <<'END'\n"+downloadDirectoryScript+"END")
	user.startBrowser(t, fmt.Sprintf("sh '%s' '%s' %s", user.getPath("download.sh"), user.directory, originName))
	user.waitForSuccess(t, "test -e listed")
	user.runScript(t, "test -e selection-attempted")
	if paths := readFile(t, user.getPath("external-downloads")); paths != "" {
		t.Errorf("these unaccepted downloads are outside the state directory:\n%s", paths)
	}
}
