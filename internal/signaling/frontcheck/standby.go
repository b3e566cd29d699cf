package frontcheck

// StandbyStatus is, as JSON, a front's response to an authenticated request on the standby's path.
type StandbyStatus struct {
	// State is one of the constants below.
	State                 string `json:"state"`
	CarrierCount          int    `json:"carriers"`
	ResponsiveBridgeCount int    `json:"responsive_bridges"`
	BridgeCount           int    `json:"bridges"`
	// UsedBytes counts the current calendar month.
	UsedBytes    int64 `json:"used_bytes"`
	MonthlyBytes int64 `json:"monthly_bytes"`
}

// The values of StandbyStatus.State.
const (
	StandbyOpen = "open"
	// StandbyReserve refuses new sessions, and slows the others.
	StandbyReserve = "reserve"
	StandbySpent   = "spent"
	StandbyOff     = "off"
	// StandbyNoGrant means that no broker has given the front a credential for the bridges.
	StandbyNoGrant = "no grant"
)
