package state

import (
	"encoding/hex"
	"errors"

	"pathfrost.org/pathfrost/internal/cluster/directory"
)

// ListLinkErrorCodes returns the code by which a user interface translates each error of directory.ParseLink.
func ListLinkErrorCodes() map[error]string {
	return map[error]string{
		directory.ErrMissingLink: "missingLink", directory.ErrIncompleteLink: "incompleteLink", directory.ErrChangedLink: "changedLink",
		directory.ErrUnsupportedLink: "unsupportedLink", directory.ErrMalformedLink: "malformedLink",
	}
}

// GetLinkErrorCode returns "" if err has no code in ListLinkErrorCodes.
func GetLinkErrorCode(err error) string {
	for cause, code := range ListLinkErrorCodes() {
		if errors.Is(err, cause) {
			return code
		}
	}
	return ""
}

// GetOperatorID returns the start of the root key. Its 64 bits keep one operator from choosing another's.
func GetOperatorID(link *directory.Link) string { return hex.EncodeToString(link.RootKey[:8]) }
