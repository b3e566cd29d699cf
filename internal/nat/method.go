package nat

import (
	"fmt"
	"slices"
	"time"

	"pathfrost.org/pathfrost/internal/cluster/directory"
)

// Families is a set of IP address families.
type Families uint8

// The address families. The values are part of the wire format.
const (
	IPv4 Families = 1 << iota
	IPv6
)

// GetFamilies returns the families in which the peer of descriptor can connect. IPv4
// needs no candidate: a peer without STUN still reaches an open one.
func GetFamilies(descriptor Descriptor) (families Families) {
	if !descriptor.IsIPv6Only {
		families |= IPv4
	} else if descriptor.IsTCP() {
		families |= IPv6 // An offer for TCP lists no address.
	}
	if slices.ContainsFunc(descriptor.Candidates, func(c Candidate) bool { return c.Address.Addr().Is6() }) {
		families |= IPv6
	}
	return families
}

// Method is how a client and a relay connect. The values are part of the wire format.
type Method uint8

const (
	// MethodNone means that the pair is known to fail.
	MethodNone Method = iota
	// MethodIPv6 needs no NAT traversal.
	MethodIPv6
	// MethodDirect is ordinary hole punching over IPv4.
	MethodDirect
	// MethodPrediction has a port-restricted relay guess a few ports of a symmetric NAT
	// that allocates sequentially or from a block.
	MethodPrediction
	// MethodBirthday has it guess among all ports, while the client opens many mappings.
	MethodBirthday
	// MethodUncertain is ordinary hole punching where a class is Unknown. It may fail.
	MethodUncertain
	// MethodPaced is MethodBirthday with a fifth of the mappings and five times the guesses.
	MethodPaced
	// MethodTCP has the client dial the relay's TCP port.
	MethodTCP
	// MethodCount is the number of methods, for arrays indexed by Method.
	MethodCount = 8
)

// String returns the name used in logs and metrics.
func (m Method) String() string {
	if m >= MethodCount {
		return fmt.Sprintf("Method(%d)", uint8(m))
	}
	return [MethodCount]string{"none", "ipv6", "direct", "prediction", "birthday", "uncertain", "paced", "tcp"}[m]
}

// UsesGuesses reports whether the method is probabilistic, so that a failure says
// nothing about the relay or its class.
func (m Method) UsesGuesses() bool {
	return m == MethodPrediction || m == MethodBirthday || m == MethodPaced
}

const (
	// MaxPredictionGuessCount is the most guesses of MethodPrediction.
	MaxPredictionGuessCount = 64
	// GuessDelay is the time from an answer's creation to the first guess, in which the
	// answer usually reaches the client and the client opens its mappings.
	GuessDelay = 400 * time.Millisecond
	// GuessInterval is Chromium's interval between checks. Guesses added faster queue up,
	// and Chromium sends them even after it has connected.
	GuessInterval = time.Second / 16
)

// GetGuessDuration returns the time from an answer's creation to the end of guessCount guesses.
func GetGuessDuration(guessCount int) time.Duration {
	return GuessDelay + time.Duration(guessCount)*GuessInterval
}

// GetPacedDuration returns the longest that a paced attempt takes, or 0 for other guesses.
func GetPacedDuration(guesses Guesses) time.Duration {
	if !guesses.IsPaced {
		return 0
	}
	return GetGuessDuration(guesses.CountPorts())
}

// GetGuessMethod returns the method that guesses ask for, or MethodNone.
func GetGuessMethod(guesses Guesses) Method {
	switch {
	case guesses.Count == 0:
		return MethodNone
	case guesses.IsPaced:
		return MethodPaced
	case guesses.Count <= MaxPredictionGuessCount:
		return MethodPrediction
	}
	return MethodBirthday
}

// GuessPolicy holds the directory's switches. The zero value is the default.
type GuessPolicy struct {
	DisablesPrediction, DisablesPaced, EnablesBirthday bool
}

// GetGuessPolicy returns the switches of current.
func GetGuessPolicy(current *directory.Directory) GuessPolicy {
	switches := current.Switches
	return GuessPolicy{DisablesPrediction: switches.DisablePortPrediction, DisablesPaced: switches.DisablePacedPunching, EnablesBirthday: switches.EnableBirthdayPunching}
}

// Allows reports whether method is a guessing method that is switched on.
func (p GuessPolicy) Allows(method Method) bool {
	return (method == MethodPrediction && !p.DisablesPrediction) || (method == MethodPaced && !p.DisablesPaced) || (method == MethodBirthday && p.EnablesBirthday)
}

// Profile is all that decides which peers a host can reach. It is comparable.
type Profile struct {
	// Class describes the host's IPv4 NAT.
	Class    Class
	Families Families
	// GuessMethod is the method of a client whose offer has guesses that the directory
	// allows, and MethodNone otherwise.
	GuessMethod Method
	// UsesTCP is set for a client that asks for TCP, and for an open relay that accepts TCP beside UDP.
	UsesTCP bool
}

// GetClientProfile returns the profile of the client that made offer. It does not
// verify the address proof: the relay does, and a client that forges one only fails.
func GetClientProfile(class Class, offer Descriptor, policy GuessPolicy) Profile {
	profile := Profile{Class: class, Families: GetFamilies(offer), UsesTCP: offer.IsTCP()}
	if method := GetGuessMethod(offer.Guesses); policy.Allows(method) {
		profile.GuessMethod = method
	}
	return profile
}

// SelectMethod returns the cheapest method by which the pair can connect.
func SelectMethod(client, relay Profile) Method {
	switch common := client.Families & relay.Families; {
	case client.UsesTCP && relay.UsesTCP && common != 0:
		return MethodTCP
	case client.UsesTCP:
		return MethodNone
	case common&IPv6 != 0:
		return MethodIPv6
	case common&IPv4 == 0:
		return MethodNone
	case IsCompatible(client.Class, relay.Class):
		return MethodDirect
	case client.Class == Symmetric && (relay.Class == PortRestricted || (relay.Class == Unknown && client.GuessMethod == MethodPaced)):
		return client.GuessMethod
	case CanConnect(client.Class, relay.Class):
		return MethodUncertain
	}
	return MethodNone
}

// ShouldGuess tells both sides of a match whether to guess ports. Most relays of unknown
// class are port-restricted.
func ShouldGuess(client, relay Profile) bool {
	if relay.Class == Unknown {
		relay.Class = PortRestricted
	}
	return SelectMethod(client, relay).UsesGuesses()
}
