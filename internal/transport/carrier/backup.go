package carrier

import (
	"encoding/base64"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"pathfrost.org/pathfrost/internal/nat"
)

// ConsentTimeout is RFC 7675's. A peer sends no data once its checks have had no answer for that long.
// Firefox then closes the data channel for good, so such a relay prepares a Backup.
const ConsentTimeout = 30 * time.Second

// BackupTimeout is how long both ends then try the Backup. The last answered check precedes an outage by up to 6 s.
const BackupTimeout = SilenceTimeout - ConsentTimeout + 6*time.Second

// Backup is a relay's second peer connection for the same client. It is idle until the first one has lost consent.
type Backup struct {
	// Descriptor has no candidates.
	Descriptor nat.Descriptor
	// Ports are at the relay's address that the client already uses, so a relay cannot direct checks at another host.
	Ports []uint16
}

// formatBackup returns the word of a hop report for answer, which shows none of its addresses.
func formatBackup(answer nat.Descriptor) string {
	fields := []string{answer.Ufrag, answer.Password, base64.RawStdEncoding.EncodeToString(answer.Fingerprint[:])}
	var ports []uint16
	for _, candidate := range answer.Candidates {
		ports = append(ports, candidate.Address.Port())
	}
	for _, local := range answer.LocalPorts {
		ports = append(ports, local.Port)
	}
	slices.Sort(ports)
	for _, port := range slices.Compact(ports) {
		fields = append(fields, strconv.Itoa(int(port)))
	}
	return strings.Join(fields, ",")
}

// parseBackup returns nil for an empty word.
func parseBackup(word string) (*Backup, error) {
	if word == "" {
		return nil, nil
	}
	const firstPortIndex, maxPortCount = 3, nat.MaxCandidates + 2
	fields := strings.Split(word, ",")
	if len(fields) < firstPortIndex || len(fields) > firstPortIndex+maxPortCount {
		return nil, fmt.Errorf("%w: backup has %d fields, expected %d to %d", ErrProtocol, len(fields), firstPortIndex, firstPortIndex+maxPortCount)
	}
	backup := &Backup{Descriptor: nat.Descriptor{Ufrag: fields[0], Password: fields[1]}}
	fingerprint, err := base64.RawStdEncoding.DecodeString(fields[2])
	if err != nil || len(fingerprint) != len(backup.Descriptor.Fingerprint) || backup.Descriptor.Validate() != nil {
		return nil, fmt.Errorf("%w: backup has invalid ICE credentials or no SHA-256 fingerprint", ErrProtocol)
	}
	copy(backup.Descriptor.Fingerprint[:], fingerprint)
	for _, field := range fields[firstPortIndex:] {
		port, err := strconv.ParseUint(field, 10, 16)
		if err != nil || port < nat.MinGuessPort {
			return nil, fmt.Errorf("%w: backup has a port outside %d to 65535", ErrProtocol, nat.MinGuessPort)
		}
		backup.Ports = append(backup.Ports, uint16(port))
	}
	return backup, nil
}

// AnnounceBackup makes a relay's hop reports describe answer as its Backup. nil withdraws that.
func (c *Control) AnnounceBackup(answer *nat.Descriptor) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.report.backup = ""
	if answer != nil {
		c.report.backup = formatBackup(*answer)
	}
	if c.sentNumber > 0 {
		c.sendReport(c.report)
	}
}

// GetBackup returns the Backup of the relay's newest report, or nil if that has no valid one.
func (c *Control) GetBackup() *Backup {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	backup, _ := parseBackup(c.report.backup) // Unknown words of a report are ignored.
	return backup
}
