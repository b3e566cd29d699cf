package control

import (
	"bytes"
	"crypto/rand"
	"slices"
	"testing"

	"pathfrost.org/pathfrost/internal/cluster/directory"
	"pathfrost.org/pathfrost/internal/transport/session"
	"pathfrost.org/pathfrost/test/testutil/require"
)

// assembleMessages returns the directories that messages carry.
func assembleMessages(t *testing.T, messages []Message) (directories [][]byte) {
	var assembler DirectoryAssembler
	for _, message := range messages {
		encoded := Marshal(message)
		if len(encoded) > session.MaxControlMessageSize {
			t.Fatalf("a message has %d bytes, expected at most %d", len(encoded), session.MaxControlMessageSize)
		}
		parsed, err := Parse(encoded)
		require.NoError(t, err)
		if assembled, isComplete := assembler.AddMessage(parsed).(Directory); isComplete {
			directories = append(directories, assembled.Signed)
		}
	}
	return directories
}

func TestDirectoryOfAnySizePassesAfterAnIncompleteOne(t *testing.T) {
	incomplete := SplitDirectory(make([]byte, directory.MaxSignedSize))[:1]
	for _, size := range []int{1, maxDirectoryPartSize, maxDirectoryPartSize + 1, 2 * maxDirectoryPartSize, directory.MaxSignedSize} {
		signed := make([]byte, size)
		_, _ = rand.Read(signed)
		if actual := assembleMessages(t, slices.Concat(incomplete, SplitDirectory(signed))); len(actual) != 1 || !bytes.Equal(actual[0], signed) {
			t.Errorf("a directory of %d bytes arrived as %d directories, or altered", size, len(actual))
		}
	}
}

func TestAssemblerKeepsAtMostOneDirectorysSize(t *testing.T) {
	if actual := assembleMessages(t, SplitDirectory(make([]byte, 10*directory.MaxSignedSize))); len(actual[0]) != directory.MaxSignedSize {
		t.Errorf("the assembler kept %d bytes, expected %d", len(actual[0]), directory.MaxSignedSize)
	}
}
