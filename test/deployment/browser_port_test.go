//go:build lab

package deployment_test

import (
	"fmt"
	"strings"
	"testing"
)

func TestBrowserThatOutlivesTheClientUsesNoOtherProgram(t *testing.T) {
	t.Parallel()
	s, _ := startServiceWithRelay(t)
	user := s.addHomeHost(t, "user")
	client := user.startClient(t, s.readLink(t))
	user.waitForSuccess(t, "ls .config/pathfrost/client/proxy-*.json")
	// This browser also outlives the command that starts it.
	user.runScript(t, `mkdir bin; printf '#!/bin/sh\nsleep 600 > /dev/null 2>&1 &\necho $! > browser.pid\n' > bin/firefox; chmod +x bin/firefox; PATH=$PWD/bin:$PATH pathfrost browser`)
	defer user.runScript(t, "kill $(cat browser.pid)")
	port := strings.TrimSpace(user.runScript(t, `grep -oP 'socks_port", \K\d+' .config/pathfrost/client/browser/firefox-1080/user.js`))
	client.Stop(0)

	bindPort := func(userID, option, port string) string {
		return user.runScript(t, fmt.Sprintf(`setpriv --reuid %s perl -MIO::Socket::INET -e '
			print IO::Socket::INET->new(LocalAddr => "127.0.0.1:%s", Listen => 1, %s => 1) ? "listening" : $!'`, userID, port, option))
	}
	expectText(t, bindPort("0", "ReuseAddr", "1080"), "listening")
	expectText(t, bindPort("0", "ReuseAddr", port), "already in use")
	expectText(t, bindPort("1234", "ReusePort", port), "already in use")

	// The mock browser holds no lock on the profile, so the client takes this for an exited browser's download.
	const downloadPath = ".config/pathfrost/client/browser/firefox-1080/tmp/download.part"
	const recordPath = ".config/pathfrost/client/browser/firefox-1080/download-records/$(printf download.part | sha256sum | cut -c -64)"
	user.runScript(t, "umask 077; echo content > "+downloadPath+"; touch "+recordPath)
	user.startClient(t, "")
	user.waitForSuccess(t, "test ! -e "+downloadPath)
	user.waitForSuccess(t, "curl -sSf --socks5-hostname 127.0.0.1:"+port+" https://"+originName)
}
