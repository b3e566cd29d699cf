// Package browser tests the volunteer page in real browsers, on the lab's network.
// The tests have the build tag lab; docs/performance/browser.md lists their flags.
package browser
