package process_test

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/pelletier/go-toml/v2"
	"golang.org/x/sys/unix"

	"pathfrost.org/pathfrost/internal/cluster"
	"pathfrost.org/pathfrost/internal/cluster/deployment"
	"pathfrost.org/pathfrost/internal/cluster/directory"
	"pathfrost.org/pathfrost/test/testutil/require"
)

// publishHistory drives `pathfrost publish` and the nodes as processes, and judges them by their files.
type publishHistory struct {
	t       *testing.T
	random  *rand.Rand
	initial *deployment.Deployment
	// permanentNames are never revoked.
	permanentNames []string
	processes      map[string]*exec.Cmd
	backups        []string
	counter        int
	// versions has the last version that was seen on each node's disk.
	versions map[string]uint64
	// revokedNames has, for each permanent node, the revocations that it confirmed to a publish that exited 0.
	revokedNames map[string][]string
}

func (h *publishHistory) getPath(names ...string) string {
	return filepath.Join(append([]string{h.initial.Path}, names...)...)
}

func (h *publishHistory) readManifest(name string) *cluster.Manifest {
	signed, err := os.ReadFile(h.getPath(name, cluster.ManifestFileName))
	require.NoError(h.t, err)
	manifest, err := cluster.ParseManifest(h.initial.RootKey, signed)
	require.NoError(h.t, err)
	return manifest
}

// listNodeNames includes revoked nodes, which keep running as seized ones would.
func (h *publishHistory) listNodeNames() (names []string) {
	paths, err := filepath.Glob(h.getPath("[a-z]*", cluster.KeyFileName))
	require.NoError(h.t, err)
	for _, path := range paths {
		names = append(names, filepath.Base(filepath.Dir(path)))
	}
	return names
}

func (h *publishHistory) startProcess(name string) {
	role, _, _ := strings.Cut(name, "-")
	h.processes[name] = exec.Command(executable, role, "--config", h.initial.GetConfigPath(name))
	require.NoError(h.t, h.processes[name].Start())
}

func (h *publishHistory) stopProcess(name string) {
	_, _ = h.processes[name].Process.Kill(), h.processes[name].Wait()
	delete(h.processes, name)
}

// setRunningNodes stops nodes before it starts others, so two disjoint sets are the sides of a partition.
func (h *publishHistory) setRunningNodes(names []string) {
	for name := range h.processes {
		if !slices.Contains(names, name) {
			h.stopProcess(name)
		}
	}
	for _, name := range names {
		if h.processes[name] == nil {
			h.startProcess(name)
		}
	}
	for _, name := range names {
		node, _ := h.readManifest(name).FindNode(name)
		require.WaitUntil(h.t, waitTimeout, name+" serves links", func() bool {
			conn, err := cluster.DialNode(h.t.Context(), h.initial.Certificate, node, cluster.StatusProtocol)
			if err == nil {
				_ = conn.Close()
			}
			return err == nil
		})
	}
}

// setFileSizeLimit makes every larger write of a running node fail, as on a full disk.
func (h *publishHistory) setFileSizeLimit(name string, size uint64) {
	require.NoError(h.t, unix.Prlimit(h.processes[name].Process.Pid, unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: size, Max: unix.RLIM_INFINITY}, nil))
}

func (h *publishHistory) removeFaults() {
	h.setRunningNodes(h.listNodeNames())
	for name := range h.processes {
		h.setFileSizeLimit(name, unix.RLIM_INFINITY)
	}
}

func (h *publishHistory) editSpec(edit func(*deployment.Spec)) {
	path := h.getPath(deployment.OperatorDirectoryName, deployment.SpecFileName)
	spec, err := deployment.ReadSpec(path)
	require.NoError(h.t, err)
	edit(&spec)
	text, err := toml.Marshal(spec)
	require.NoError(h.t, errors.Join(err, os.WriteFile(path, text, 0o600)))
}

func (h *publishHistory) editRandomly(spec *deployment.Spec) {
	h.counter++
	switch choice := h.random.IntN(3); {
	case choice == 0:
		spec.Settings["bridge"]["deny_list"] = []string{fmt.Sprintf("name-%d.example", h.counter)}
	case choice == 1 && len(spec.Bridges) < 4 || len(spec.Bridges) == 1:
		var ports deployment.PortAllocator
		added := deployment.NewLoopbackSpec(0, 1, &ports).Bridges[0]
		releasePorts(h.t, &ports)
		added.Name = fmt.Sprint("bridge-", 10+h.counter)
		spec.Bridges = append(spec.Bridges, added)
	default:
		index := 1 + h.random.IntN(len(spec.Bridges)-1)
		spec.Bridges = slices.Delete(spec.Bridges, index, index+1)
	}
}

// startPublish limits the size of the command's files to blockCount, as `ulimit -f` counts them.
func (h *publishHistory) startPublish(blockCount string, flags ...string) (process *os.Process, wait func() (output string, isSuccess bool)) {
	var output bytes.Buffer
	command := exec.Command("sh", append([]string{"-c", `ulimit -f "$0" && exec "$@"`, blockCount, executable, "publish", h.initial.Path}, flags...)...)
	command.Stdout, command.Stderr = &output, &output
	require.NoError(h.t, command.Start())
	return command.Process, func() (string, bool) {
		err := command.Wait()
		h.t.Logf("publish with %v running: %v\n%s", slices.Sorted(maps.Keys(h.processes)), err, &output)
		return output.String(), err == nil
	}
}

// runPublish applies interfere to the running command, and checks what its result claims.
func (h *publishHistory) runPublish(blockCount string, interfere func(*os.Process), flags ...string) (output string, isSuccess bool) {
	previous := h.readManifest(deployment.OperatorDirectoryName)
	process, wait := h.startPublish(blockCount, flags...)
	interfere(process)
	output, isSuccess = wait()
	current := h.readManifest(deployment.OperatorDirectoryName)
	if isSuccess && strings.Contains(output, "The revocation is permanent") {
		// Without a majority, the manifest stays pending.
		opened, err := deployment.Open(h.initial.Path)
		require.NoError(h.t, err)
		current = opened.GetNewestManifest()
	}
	holders := slices.DeleteFunc(h.listNodeNames(), func(name string) bool { return !bytes.Equal(h.readManifest(name).Signed, current.Signed) })
	// A node that only another copy lists may have passed on a newer manifest since the confirmation.
	isSuperseded := slices.ContainsFunc(h.listNodeNames(), func(name string) bool {
		return h.versions[name] != 0 && h.versions[name] < current.Directory.Version && h.readManifest(name).Directory.Version >= current.Directory.Version
	})
	if isChanged := !bytes.Equal(previous.Signed, current.Signed); isSuccess && !isChanged || isChanged && len(holders) == 0 && !isSuperseded {
		h.t.Fatalf("success is %t and the operator's manifest changed is %t, while the nodes that saved it are %v", isSuccess, isChanged, holders)
	}
	for _, node := range previous.Nodes {
		if _, isKept := current.FindNode(node.Name); !isKept && isSuccess {
			if !strings.Contains(output, "revoke "+node.Name) {
				h.t.Fatalf("%s was revoked without a line in the plan", node.Name)
			}
			for _, holder := range holders {
				h.revokedNames[holder] = append(h.revokedNames[holder], node.Name)
			}
		}
	}
	return output, isSuccess
}

func (h *publishHistory) runPlainPublish(flags ...string) (output string, isSuccess bool) {
	return h.runPublish("unlimited", func(*os.Process) {}, flags...)
}

// replaceSigningKey is the documented recovery. It removes each node that the command names as revoked.
func (h *publishHistory) replaceSigningKey() {
	h.removeFaults()
	h.counter++
	path := h.getPath(deployment.OperatorDirectoryName, deployment.SigningKeyFileName)
	require.NoError(h.t, errors.Join(os.Remove(path), deployment.Delegate(h.getPath(deployment.RootKeyFileName), uint32(1+h.counter), path)))
	publish := func() (string, bool) {
		// The nodes that the publish removes do not vote, and they may be a majority.
		spec, err := deployment.ReadSpec(h.getPath(deployment.OperatorDirectoryName, deployment.SpecFileName))
		require.NoError(h.t, err)
		removedNames := slices.DeleteFunc(h.listNodeNames(), func(name string) bool {
			return slices.Contains(h.permanentNames, name) || slices.ContainsFunc(spec.Bridges, func(node deployment.Node) bool { return node.Name == name })
		})
		return h.runPlainPublish("--skip-unreachable", strings.Join(removedNames, ","))
	}
	for output, isSuccess := publish(); !isSuccess; output, isSuccess = publish() {
		match := regexp.MustCompile(`(?:--readmit |new node ")([a-z0-9-]+)`).FindStringSubmatch(output)
		if match == nil {
			h.t.Fatal("a new signing key did not recover the deployment")
		}
		h.editSpec(func(spec *deployment.Spec) {
			spec.Bridges = slices.DeleteFunc(spec.Bridges, func(node deployment.Node) bool { return node.Name == match[1] })
		})
	}
}

func (h *publishHistory) runRandomStep() {
	operatorDirectory := h.getPath(deployment.OperatorDirectoryName)
	choice := h.random.IntN(20)
	if choice < 10 {
		h.editSpec(h.editRandomly)
	}
	switch {
	case choice < 5:
		h.runPlainPublish()
	case choice < 8:
		signal, delay := []os.Signal{os.Interrupt, os.Kill}[h.random.IntN(2)], time.Duration(h.random.IntN(120))*time.Millisecond
		h.runPublish("unlimited", func(process *os.Process) {
			time.Sleep(delay)
			_ = process.Signal(signal)
		})
	case choice < 9:
		h.runPublish(fmt.Sprint(h.random.IntN(8)), func(*os.Process) {})
	case choice < 10:
		_, waitForFirst := h.startPublish("unlimited")
		_, waitForSecond := h.startPublish("unlimited")
		waitForFirst()
		waitForSecond()
	case choice < 13:
		side := h.random.Uint64()
		h.setRunningNodes(slices.DeleteFunc(h.listNodeNames(), func(string) bool {
			side >>= 1
			return side&1 == 0
		}))
	case choice < 14:
		if name := h.permanentNames[h.random.IntN(len(h.permanentNames))]; h.processes[name] != nil {
			h.t.Logf("the disk of %s is full", name)
			h.setFileSizeLimit(name, 0)
		}
	case choice < 15:
		h.removeFaults()
	case choice < 17:
		h.backups = append(h.backups, h.t.TempDir())
		require.NoError(h.t, os.CopyFS(h.backups[len(h.backups)-1], os.DirFS(operatorDirectory)))
	case choice < 19 && len(h.backups) > 0:
		index := h.random.IntN(len(h.backups))
		h.t.Logf("restoring backup %d", index)
		require.NoError(h.t, errors.Join(os.RemoveAll(operatorDirectory), os.CopyFS(operatorDirectory, os.DirFS(h.backups[index]))))
	default:
		h.replaceSigningKey()
	}
}

func (h *publishHistory) checkInvariants() {
	var newestVersion uint64
	for _, name := range h.listNodeNames() {
		manifest := h.readManifest(name)
		if manifest.Directory.Version < h.versions[name] {
			h.t.Fatalf("%s went from version %d to %d", name, h.versions[name], manifest.Directory.Version)
		}
		h.versions[name] = manifest.Directory.Version
		newestVersion = max(newestVersion, manifest.Directory.Version)
	}
	for _, name := range h.permanentNames {
		for _, revokedName := range h.revokedNames[name] {
			if _, isListed := h.readManifest(name).FindNode(revokedName); isListed {
				h.t.Fatalf("%s lists the revoked %s again", name, revokedName)
			}
		}
	}
	text, err := os.ReadFile(h.getPath(deployment.LinkFileName))
	require.NoError(h.t, err)
	link, err := directory.ParseLink(string(text))
	if require.NoError(h.t, err); link.MinVersion > newestVersion {
		h.t.Fatalf("the link needs version %d, and the nodes have at most %d", link.MinVersion, newestVersion)
	}
}

func TestPublishIsATransactionUnderRandomFaults(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			var ports deployment.PortAllocator
			initial, err := deployment.Generate(deployment.NewLoopbackSpec(1, 3, &ports), t.TempDir())
			releasePorts(t, &ports)
			require.NoError(t, err)
			h := &publishHistory{
				t: t, random: rand.New(rand.NewPCG(seed, 0)), initial: initial, permanentNames: []string{"bridge-1", "broker-1", "probe-1"},
				processes: map[string]*exec.Cmd{}, versions: map[string]uint64{}, revokedNames: map[string][]string{},
			}
			t.Cleanup(func() { h.setRunningNodes(nil) })
			h.removeFaults()
			for range 120 {
				h.runRandomStep()
				h.checkInvariants()
			}

			h.removeFaults()
			if output, _ := h.runPlainPublish(); !strings.Contains(output, "The new link is in") {
				h.replaceSigningKey()
			}
			h.removeFaults()
			expected := h.readManifest(deployment.OperatorDirectoryName)
			for _, node := range expected.Nodes {
				require.WaitUntil(t, waitTimeout, node.Name+" has saved the operator's manifest", func() bool { return bytes.Equal(h.readManifest(node.Name).Signed, expected.Signed) })
			}
			h.checkInvariants()
		})
	}
}

// openTerminal returns a pseudoterminal from which a command reads input.
func openTerminal(t *testing.T, input string) *os.File {
	master, err := os.OpenFile("/dev/ptmx", os.O_RDWR|unix.O_NOCTTY, 0)
	require.NoError(t, err)
	t.Cleanup(func() { _ = master.Close() })
	index, err := unix.IoctlGetUint32(int(master.Fd()), unix.TIOCGPTN)
	require.NoError(t, errors.Join(err, unix.IoctlSetPointerInt(int(master.Fd()), unix.TIOCSPTLCK, 0)))
	terminal, err := os.OpenFile(fmt.Sprint("/dev/pts/", index), os.O_RDWR|unix.O_NOCTTY, 0)
	require.NoError(t, err)
	t.Cleanup(func() { _ = terminal.Close() })
	_, err = master.WriteString(input)
	require.NoError(t, err)
	return terminal
}

func TestRecoveryAsksOnATerminalBeforeItRevertsASetting(t *testing.T) {
	t.Parallel()
	var ports deployment.PortAllocator
	initial, err := deployment.Generate(deployment.NewLoopbackSpec(1, 1, &ports), t.TempDir())
	releasePorts(t, &ports)
	require.NoError(t, err)
	h := &publishHistory{t: t, initial: initial, processes: map[string]*exec.Cmd{}}
	t.Cleanup(func() { h.setRunningNodes(nil) })
	h.setRunningNodes(h.listNodeNames())

	backup := filepath.Join(t.TempDir(), deployment.OperatorDirectoryName)
	keyPath := filepath.Join(backup, deployment.SigningKeyFileName)
	require.NoError(t, errors.Join(os.CopyFS(backup, os.DirFS(initial.GetOperatorDirectory())), os.Remove(keyPath), deployment.Delegate(h.getPath(deployment.RootKeyFileName), 2, keyPath)))
	h.editSpec(func(spec *deployment.Spec) { spec.Settings["bridge"]["deny_list"] = []string{"denied.example"} })
	if _, isSuccess := h.runPlainPublish(); !isSuccess {
		t.Fatal("deny_list was not published")
	}
	for _, answer := range []string{"n", "y"} {
		command := exec.Command(executable, "publish", filepath.Dir(backup))
		command.Stdin = openTerminal(t, answer+"\nn\n")
		output, err := command.CombinedOutput()
		node, _ := h.readManifest("broker-1").FindNode("bridge-1")
		if isReverted := node.Settings == ""; isReverted != (answer == "y") || isReverted != (err == nil) || !bytes.Contains(output, []byte("change deny_list")) {
			t.Fatalf("after the answer %q, the settings are %q and the error is %v:\n%s", answer, node.Settings, err, output)
		}
	}
}

func TestKeyReplacementNeedsEveryMemberOrItsName(t *testing.T) {
	t.Parallel()
	var ports deployment.PortAllocator
	initial, err := deployment.Generate(deployment.NewLoopbackSpec(1, 1, &ports), t.TempDir())
	releasePorts(t, &ports)
	require.NoError(t, err)
	h := &publishHistory{t: t, initial: initial, processes: map[string]*exec.Cmd{}}
	t.Cleanup(func() { h.setRunningNodes(nil) })
	h.setRunningNodes([]string{"broker-1"})

	keyPath := h.getPath(deployment.OperatorDirectoryName, deployment.SigningKeyFileName)
	require.NoError(t, errors.Join(os.Remove(keyPath), deployment.Delegate(h.getPath(deployment.RootKeyFileName), 2, keyPath)))
	output, isSuccess := h.runPlainPublish()
	if isSuccess || !strings.Contains(output, "--skip-unreachable bridge-1,probe-1") || !bytes.Equal(h.readManifest("broker-1").Signed, initial.Manifest.Signed) {
		t.Fatal("publish was not refused for bridge-1 and probe-1")
	}
	text, err := exec.Command(executable, "publish", "--skip-unreachable", "bridge-1,probe-1", initial.Path).CombinedOutput()
	if serial := cluster.GetSerial(h.readManifest("broker-1").Directory.Version); err != nil || serial != 2 {
		t.Fatalf("broker-1 has serial %d and the error is %v, expected serial 2:\n%s", serial, err, text)
	}
}
