//go:build linux || darwin

package mobile

import (
	"cmp"
	"errors"

	"pathfrost.org/pathfrost/internal/client/state"
	"pathfrost.org/pathfrost/internal/cluster/directory"
)

var errNoStateDirectory = errors.New("stateDirectory is empty, expected a private directory of the application")

// Link describes a pathfrost:// link.
type Link struct {
	// Problem is "missingLink", "incompleteLink", "changedLink", "unsupportedLink" or "malformedLink".
	// The other fields are set only if it is empty.
	Problem string
	Text    string
	// FrontName is a host by which a user can recognize the link.
	FrontName string
	// OperatorID differs for another operator, who can see which sites the user visits. Ask before changing it.
	OperatorID string
	// ID, IsDefault and HasWorked are set for a saved link. Start uses the default if it gets no link.
	ID        string
	IsDefault bool
	HasWorked bool
}

// ParseLink finds the link in text that a user has pasted or scanned.
func ParseLink(text string) *Link {
	link, err := directory.ParseLink(text)
	if err != nil {
		return &Link{Problem: cmp.Or(state.GetLinkErrorCode(err), "malformedLink")}
	}
	return &Link{Text: link.String(), FrontName: link.GetFrontName(), OperatorID: state.GetOperatorID(link)}
}

// LinkList stands for a slice, which gomobile cannot bind.
type LinkList struct{ links []state.SavedLink }

// ListLinks returns the links in Config.StateDirectory, the default first.
func ListLinks(stateDirectory string) *LinkList { return &LinkList{state.ListLinks(stateDirectory)} }

// CountLinks returns the length of the list.
func (l *LinkList) CountLinks() int { return len(l.links) }

// GetLink returns nil if index is out of range.
func (l *LinkList) GetLink(index int) *Link {
	if index < 0 || index >= len(l.links) {
		return nil
	}
	saved := l.links[index]
	link := ParseLink(saved.Link)
	link.ID, link.IsDefault, link.HasWorked = saved.ID, saved.IsDefault, saved.HasWorked
	return link
}

// SelectLink makes a link, given as text or by its ID, the default for the next Start. The previous one stays saved.
func SelectLink(stateDirectory, idOrLink string) error {
	if stateDirectory == "" {
		return errNoStateDirectory
	}
	return state.SelectLink(stateDirectory, idOrLink)
}

// RemoveLink deletes a saved link other than the default, and with an operator's last link every file that names its servers.
func RemoveLink(stateDirectory, id string) error {
	if stateDirectory == "" {
		return errNoStateDirectory
	}
	return state.RemoveLink(stateDirectory, id)
}
