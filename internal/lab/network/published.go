package network

import (
	"os"
	"path/filepath"
)

// OpenNamespace opens a namespace of another process's lab by the result of PublishName.
// The garbage collector releases it.
func OpenNamespace(name string) (*Namespace, error) {
	file, err := os.Open(filepath.Join(namespaceDirectory, name))
	if err != nil {
		return nil, err
	}
	return &Namespace{file: file}, nil
}
