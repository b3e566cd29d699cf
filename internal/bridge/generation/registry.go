// Package generation lets the processes of one bridge node find each other, and defines
// what they exchange. An upgrade starts a new generation, which takes the node's
// listeners; older ones keep their sessions and carriers. Successive releases run side
// by side, so every format here may only be extended.
package generation

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
)

const (
	// directoryName, in a node's state directory, has an empty file for each generation.
	// Its process keeps it locked, so the list is exact even after a crash.
	directoryName = "generations"
	// fileNameFormat has the fields of Entry.
	fileNameFormat = "%d-%d-%d"
)

// Entry describes one running generation.
type Entry struct {
	// Number is higher for a newer generation.
	Number, PID int
	// Port, on the loopback address, takes cluster links with the node's own key.
	Port int
}

// GetAddress returns the host:port for links to the generation.
func (e Entry) GetAddress() string { return fmt.Sprint("127.0.0.1:", e.Port) }

// List is Registry.List for a process that has seen no generation.
func List(stateDirectory string) ([]Entry, error) {
	var registry Registry
	defer registry.Close()
	return registry.List(stateDirectory)
}

// Registry keeps the file of each running generation open. A lock belongs to the file and not to its name, so a
// generation stays listed while a restore of the state directory replaces or removes the name.
// The zero value is ready, and is safe for concurrent use.
type Registry struct {
	// mutex guards fileByEntry.
	mutex       sync.Mutex
	fileByEntry map[Entry]*os.File
}

// List returns the running generations of a node, oldest first, and removes the files of others.
func (r *Registry) List(stateDirectory string) ([]Entry, error) {
	directory := filepath.Join(stateDirectory, directoryName)
	files, err := os.ReadDir(directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for entry, file := range r.fileByEntry {
		if isRunning, err := isFileLocked(file); err != nil {
			return nil, err
		} else if !isRunning {
			_ = file.Close()
			delete(r.fileByEntry, entry)
		}
	}
	for _, file := range files {
		var entry Entry
		if _, err := fmt.Sscanf(file.Name(), fileNameFormat, &entry.Number, &entry.PID, &entry.Port); err != nil || r.fileByEntry[entry] != nil {
			continue
		}
		if err := r.addEntry(entry, filepath.Join(directory, file.Name())); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
	}
	return slices.SortedFunc(maps.Keys(r.fileByEntry), func(a, b Entry) int { return cmp.Compare(a.Number, b.Number) }), nil
}

// addEntry removes the file at path instead if no process has locked it. It needs the mutex.
func (r *Registry) addEntry(entry Entry, path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	isRunning, err := isFileLocked(file)
	if !isRunning {
		_ = file.Close()
		if err == nil {
			_ = os.Remove(path)
		}
		return err
	}
	if r.fileByEntry == nil {
		r.fileByEntry = map[Entry]*os.File{}
	}
	r.fileByEntry[entry] = file
	return nil
}

// Close releases the open files.
func (r *Registry) Close() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, file := range r.fileByEntry {
		_ = file.Close()
	}
	r.fileByEntry = nil
}

// Registration lists this process as a generation until it is closed or the process ends.
type Registration struct {
	Entry
	// Listener is open on the Entry's address.
	Listener net.Listener
	path     string
	// files has one more for each Repair, since a Registry may hold any of them. The last is at path.
	files []*os.File
}

// Register adds the newest generation. The caller must hold the node's listeners, which
// keeps two processes from registering at once.
func Register(stateDirectory string) (*Registration, error) {
	directory := filepath.Join(stateDirectory, directoryName)
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	older, err := List(stateDirectory)
	if err != nil {
		return nil, err
	}
	r := &Registration{Entry: Entry{Number: 1, PID: os.Getpid()}}
	if len(older) > 0 {
		r.Number += older[len(older)-1].Number
	}
	if r.Listener, err = net.Listen("tcp", r.GetAddress()); err != nil {
		return nil, err
	}
	r.Port = r.Listener.Addr().(*net.TCPAddr).Port
	r.path = filepath.Join(directory, fmt.Sprintf(fileNameFormat, r.Number, r.PID, r.Port))
	if err := r.addFile(); err != nil {
		return nil, errors.Join(err, r.Listener.Close())
	}
	return r, nil
}

func (r *Registration) addFile() error {
	file, err := createLockedFile(r.path)
	if err == nil {
		r.files = append(r.files, file)
	}
	return err
}

// Repair lists the generation again if its file was replaced or removed. It creates no state directory.
func (r *Registration) Repair() error {
	if isFileAtPath(r.files[len(r.files)-1], r.path) {
		return nil
	}
	_ = os.Mkdir(filepath.Dir(r.path), 0o700) // It may exist, and addFile reports any other error.
	return r.addFile()
}

// Close removes the generation from the list. It must have no session left.
func (r *Registration) Close() {
	_ = r.Listener.Close()
	for _, file := range r.files {
		_ = file.Close()
	}
	_ = os.Remove(r.path)
}
