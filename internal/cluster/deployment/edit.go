package deployment

import (
	"fmt"
	"os"
	"path"
	"path/filepath"
	"reflect"
	"regexp"
	"slices"
	"strings"

	"github.com/pelletier/go-toml/v2"

	"pathfrost.org/pathfrost/internal/config"
)

// sectionStartPattern matches a table's header with the comment lines directly above it.
var sectionStartPattern = regexp.MustCompile(`(?m)(?:^[ \t]*#.*\n)*^[ \t]*(\[\[?[a-z_. ]+\]\]?)[ \t]*(?:#.*)?\r?$`)

// AddBridge adds bridge to Spec, and removes the bridge replacedName unless that is empty. It does nothing that
// an earlier call has done. The caller saves the result, which keeps the file's other lines, with WriteSpecText.
func (d *Deployment) AddBridge(bridge Node, replacedName string) (text string, err error) {
	path := filepath.Join(d.GetOperatorDirectory(), SpecFileName)
	if text, err = config.ReadText(path); err != nil {
		return "", err
	}
	expected := d.Spec
	expected.Bridges = slices.Clone(d.Spec.Bridges)
	replacedIndex, addedIndex := findNode(expected.Bridges, replacedName), findNode(expected.Bridges, bridge.Name)
	switch {
	case replacedName == bridge.Name:
		return "", fmt.Errorf("the new bridge needs another name than %q, which is revoked", replacedName)
	case addedIndex >= 0 && (expected.Bridges[addedIndex].URL != bridge.URL || expected.Bridges[addedIndex].LinkAddress != bridge.LinkAddress):
		return "", fmt.Errorf("%s already lists %q, with another url or link_address", SpecFileName, bridge.Name)
	case addedIndex < 0 && replacedName != "" && replacedIndex < 0:
		return "", fmt.Errorf("%s lists no bridge named %q", SpecFileName, replacedName)
	}
	if replacedIndex >= 0 {
		text, expected.Bridges = removeEntry(text, "bridges", replacedIndex), slices.Delete(expected.Bridges, replacedIndex, replacedIndex+1)
	}
	if addedIndex < 0 {
		entry, err := toml.Marshal(map[string][]Node{"bridges": {bridge}})
		if err != nil {
			return "", err
		}
		text, expected.Bridges = strings.TrimRight(text, "\n")+"\n\n"+string(entry), append(expected.Bridges, bridge)
	}
	if err := expected.Validate(); err != nil {
		return "", err
	}
	if edited, err := ParseSpec(path, text); err != nil || !reflect.DeepEqual(edited, expected) {
		return "", fmt.Errorf("%s does not list each bridge as a [[bridges]] table: edit it by hand, and repeat the command", path)
	}
	d.Spec = expected
	return text, nil
}

// WriteSpecText replaces deployment.toml.
func (d *Deployment) WriteSpecText(text string) error {
	return writeFile(d.GetOperatorDirectory(), SpecFileName, []byte(text))
}

func findNode(nodes []Node, name string) int {
	return slices.IndexFunc(nodes, func(node Node) bool { return node.Name == name })
}

// removeEntry returns text without the table at removedIndex of the array arrayName, and without its subtables.
func removeEntry(text, arrayName string, removedIndex int) string {
	start, entryIndex := len(text), -1
	for _, match := range sectionStartPattern.FindAllStringSubmatchIndex(text, -1) {
		header := strings.ReplaceAll(text[match[2]:match[3]], " ", "")
		if entryIndex == removedIndex && !strings.HasPrefix(header, "["+arrayName+".") {
			return text[:start] + text[match[0]:]
		}
		if header == "[["+arrayName+"]]" {
			if entryIndex++; entryIndex == removedIndex {
				start = match[0]
			}
		}
	}
	return text[:start]
}

// ListHostFiles returns the files that Spec names for the server name, and that its directory in d lacks.
// A path that is not absolute is relative to the server's directory on its host.
func (d *Deployment) ListHostFiles(name string) (paths []string) {
	for _, listed := range d.Spec.listServers() {
		if listed.Name != name {
			continue
		}
		settings := listed.getSettings(d.Spec)
		values := []any{settings["deny_list_file"]}
		if tls := getTable(settings["tls"]); !d.Spec.PrivateCA || tls["certificate_file"] != certificateFileName {
			values = append(values, tls["certificate_file"], tls["key_file"])
		}
		for _, value := range values {
			text, _ := value.(string)
			if _, err := os.Stat(filepath.Join(d.Path, name, text)); text != "" && err != nil {
				paths = append(paths, path.Clean(text))
			}
		}
	}
	return paths
}
