// Command buildcore compiles the relay for js/wasm and writes it, compressed,
// with the matching Go runtime support file, to the directory in its argument.
package main

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
)

// timerImport shadows the window's timers in wasm_exec.js; timers.js says why.
const timerImport = "import { setTimeout, clearTimeout } from \"../timers.js\";\n"

func main() {
	if len(os.Args) != 2 {
		fmt.Fprintln(os.Stderr, "usage: buildcore OUTPUT_DIRECTORY")
		os.Exit(2)
	}
	if err := buildCore(os.Args[1]); err != nil {
		fmt.Fprintln(os.Stderr, "buildcore:", err)
		os.Exit(1)
	}
}

func buildCore(outputDirectory string) error {
	module, err := compileModule()
	if err != nil {
		return err
	}
	if module, err = mergeDataSegments(module); err != nil {
		return err
	}
	// The program's output is 12 kB smaller than that of compress/gzip.
	compressor := exec.Command("gzip", "-9", "-n")
	compressor.Stdin = bytes.NewReader(module)
	compressed, err := compressor.Output()
	if err != nil {
		return fmt.Errorf("compress the module with gzip: %w", err)
	}
	goRoot, err := exec.Command("go", "env", "GOROOT").Output()
	if err != nil {
		return fmt.Errorf("go env GOROOT: %w", err)
	}
	runtimeSupport, err := os.ReadFile(filepath.Join(strings.TrimSpace(string(goRoot)), "lib", "wasm", "wasm_exec.js"))
	if err != nil {
		return err
	}
	return errors.Join(
		os.MkdirAll(outputDirectory, 0o755),
		os.WriteFile(filepath.Join(outputDirectory, "wasm_exec.js"), append([]byte(timerImport), runtimeSupport...), 0o644),
		os.WriteFile(filepath.Join(outputDirectory, "relay.bin"), compressed, 0o644),
	)
}

func compileModule() ([]byte, error) {
	temporaryDirectory, err := os.MkdirTemp("", "pathfrost-core")
	if err != nil {
		return nil, err
	}
	defer func() { _ = os.RemoveAll(temporaryDirectory) }()
	modulePath := filepath.Join(temporaryDirectory, "relay.wasm")
	// Without inlining the compressed module is 5% smaller (journal/browser-relay.md).
	command := exec.Command("go", "build", "-trimpath", "-buildvcs=false", "-gcflags=all=-l", "-ldflags=-s -w",
		"-o", modulePath, "pathfrost.org/pathfrost/cmd/pathfrost-web")
	// The older collector is 12 kB smaller.
	command.Env = append(os.Environ(), "GOOS=js", "GOARCH=wasm", "GOEXPERIMENT=nogreenteagc")
	command.Stderr = os.Stderr
	if err := command.Run(); err != nil {
		return nil, fmt.Errorf("go build for js/wasm: %w", err)
	}
	return os.ReadFile(modulePath)
}
